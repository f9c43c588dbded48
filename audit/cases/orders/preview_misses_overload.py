"""The preview of a disarming must warn of an overload if, and only if, the disarming brings one.

Feeder 0 would draw 120% of its limit if left alone, and feeder 1 nothing. A dispatch upwards runs, but not in the
control.
"""

from harness import Appliance, soon, wait_for
from harness.api import call

from ..case import Stage, Wrong, case, verdict
from ..market import trading


@case
def preview_misses_overload(stage: Stage) -> Wrong | None:
    cluster, fleet = trading(stage, [10, 10, 10], appliances=[Appliance(3000) for _ in range(10)])
    for feeder, watts in enumerate([25_000, 10_000]):
        cluster.order("feeder-limit", str(feeder), "--watts", str(watts))
    if not stage.control:
        cluster.order("dispatch", "0", "--mw", "0.045", "--for-s", "900")
        wait_for("the dispatch", lambda: fleet.given_w() > 40_000)
    wait_for("the relief", lambda: fleet.load_w(0) < 25_000)

    def warnings() -> list[str]:
        return list(call(cluster, "/v1/regions/0/disarm?preview=true", {})[1].get("warnings", []))

    is_right = soon(lambda: any(it.startswith("OVERLOAD: this releases feeder 0,") for it in warnings()))
    return verdict(is_right, f"the preview warns: {warnings()}")
