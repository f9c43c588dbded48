"""A dispatch that is given in full is not marked as missed because weak batteries relieve a feeder beside it.

All give 80% of what they claim. One of two feeders would draw 30 kW, and has a limit of 18.5 kW. The control has none.
"""

import time

from harness import Appliance, Deployment, Trace

from ..case import Stage, Wrong, need, timed_case, verdict
from ..dispatch import dispatch, limit, usual_w


class Weak(Appliance):
    def wanted_w(self, order: int) -> float:
        return self.baseline_w + 0.8 * (super().wanted_w(order) - self.baseline_w)


def dispatched_beside_relief(stage: Stage, watts: int) -> tuple[Deployment, float]:
    """Also returns what the dispatch truly adds, 20 s after its start."""
    cluster, fleet = stage.started([15, 15], appliances=[Weak(2_000) for _ in range(30)])
    if not stage.control:
        limit(cluster, 18_500, 0)
    time.sleep(4)
    relief_w = usual_w(fleet)
    dispatch(cluster, watts)
    time.sleep(20)
    return cluster, usual_w(fleet) - relief_w


@timed_case
def weak_relief_counts_as_missed(stage: Stage) -> Wrong | None:
    cluster, added_w = dispatched_beside_relief(stage, 15_000)
    need(abs(added_w - 15_000) < 500, f"the dispatch of 15000 W added {added_w:.0f} W")
    marked_s = Trace(lambda: cluster.get("/v1/regions/0")["dispatch_missed"], 3).seconds_with(bool)
    return verdict(
        marked_s < 1, f"a dispatch of 15000 W adds {added_w:.0f} W, and was marked as missed for {marked_s:.1f} s of 3"
    )
