"""The wall clocks are set back in a power cut, so the windows are marked `time_unsure`. Clients must pass that on.

In the control the clocks are right, and no client may doubt them.
"""

import time

from harness import wait_for
from harness.api import now_ms
from harness.console import Console
from harness.procedures import power_cut
from harness.station import Station
from harness.tools import attempt, export

from ..case import Stage, Wrong, case, need, verdict
from ..market import region

FREQUENCY, INVALID = 101, 0x80


@case
def time_unsure_dropped_by_clients(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([20], drill=True)
    power_cut(cluster, fleet, -60 if stage.control else -180)
    wait_for("a window", lambda: region(cluster)["devices"])
    began, console = now_ms(cluster), Console(cluster, "operator")
    time.sleep(5)
    need(region(cluster)["time_unsure"] != stage.control, "the mark is not as the clocks are")
    ended, page = now_ms(cluster), stage.folder / "report.html"
    reported = attempt(cluster, "report", "--from", began, "--to", ended, "--out", page)
    code, said, rows = export(cluster, "readings", began, ended)

    def warns(text: str) -> bool:
        return "unsure" in text.replace(str(stage.folder), "").lower()

    told = {
        "console": warns(console.text("body")),
        "report": bool(reported.code) or warns(reported.said + page.read_text()),
        "readings": bool(code) or warns(said) or rows[0].get("time_unsure") == "true",
        "station": bool(Station(cluster, 2404).read(FREQUENCY)[7] & INVALID),
    }
    return verdict(set(told.values()) == {not stage.control}, f"whether each says that its times are unsure: {told}")
