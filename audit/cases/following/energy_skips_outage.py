"""`export energy` must have a row for each enrolled device and quarter, wherever the range begins.

Servers and devices are off for 80 minutes. The range begins in that outage. In the control it begins before it.
"""

from harness import Deployment
from harness.api import now_ms
from harness.procedures import power_cut
from harness.tools import export

from ..case import Stage, Wrong, case, need, verdict
from .common import HOUR_MS, QUARTER_MS, minutes_to, start, wait_until_final

DEVICES = 6


@case
def energy_skips_outage(stage: Stage) -> Wrong | None:
    cluster, first = Deployment.init(stage.binary, stage.folder, [3, 3], drill=True), minutes_to(12)
    cluster.set_wall_clocks(first)
    fleet = start(cluster, range(DEVICES))
    hour = now_ms(cluster) // HOUR_MS * HOUR_MS
    power_cut(cluster, fleet, first + 80)
    power_cut(cluster, fleet, first + 140)
    end = hour + 7 * QUARTER_MS
    wait_until_final(cluster, hour, end)
    begin = hour + (0 if stage.control else 2) * QUARTER_MS
    code, said, rows = export(cluster, "energy", begin, end)
    need(code == 0, said)
    quarters = (end - begin) // QUARTER_MS
    told = sum(float(it["gap_s"]) + float(it["covered_s"]) for it in rows) / DEVICES
    caveats = rows[-1]["caveats"] if rows else ""
    evidence = (
        f"{len(rows)} rows for {DEVICES} devices and {quarters} quarters; they account for {told:.0f} s of each "
        f"device's {900 * quarters}; exit {code}, caveats '{caveats}'"
    )
    return verdict(len(rows) == DEVICES * quarters, evidence)
