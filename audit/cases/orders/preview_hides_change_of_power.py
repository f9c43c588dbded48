"""The preview of a change of schedule must name a dispatch or a stream whose power that change moves.

A sale cuts a running dispatch, and clearing a band of aFRR frees a clamped setpoint. In the control both are too small
to be clamped, and neither may be named.
"""

import time

from harness import Json, soon, wait_for
from harness.api import call

from ..case import Stage, Wrong, case, verdict
from ..market import QUARTER, sell, trading


@case
def preview_hides_change_of_power(stage: Stage) -> Wrong | None:
    cluster, fleet = trading(stage)
    said: list[str] = []

    def is_told_truly(path: str, body: Json, words: str) -> bool:
        said[:] = call(cluster, f"{path}?preview=true", body)[1].get("consequences", [])
        return bool(said) and (words in " ".join(said)) != stage.control

    first = int(time.time() // QUARTER) * QUARTER * 1000
    sale = {"region": 0, "product": "afrr_up", "from": first, "until": first + 7_200_000, "mw": 0.1}
    cluster.order("dispatch", "0", "--mw", "0.01" if stage.control else "0.1", "--for-s", "900")
    if not soon(lambda: is_told_truly("/v1/schedule", {"commitments": [sale]}, "Moves the dispatch")):
        return Wrong(f"a sale of 100 of 120 kW under a dispatch: {said}")
    sell(cluster, "afrr_up", 0.02)
    cluster.order("stream", "0", "--mw", "0.01" if stage.control else "5")
    wait_for("the stream", lambda: 9000 < fleet.given_w() < 21_000)
    is_right = soon(lambda: is_told_truly("/v1/regions/0/schedule/clear", {}, "Moves the stream"))
    return verdict(is_right, f"a cleared band under a stream: {said}")
