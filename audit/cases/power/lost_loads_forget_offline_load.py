"""A site that draws 12 kW goes offline, on a feeder of 20 kW that a setpoint holds at its limit.

Both aggregators then die, so no loads come. The limit must go on allowing for the site. The control kills none.
"""

import time
from signal import SIGKILL

from harness import Appliance, Trace, wait_for

from ..case import Stage, Wrong, timed_case, verdict
from ..steering import LIMIT_W, limit

SITE_W = 12_000


@timed_case
def lost_loads_forget_offline_load(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([21], appliances=[Appliance() for _ in range(20)] + [Appliance(SITE_W, 0, 0)])
    limit(cluster, fleet)
    cluster.order("setpoint", "all", "--activation=-1", "--for-s", "600")
    fleet.collect(25)
    fleet.switch_off([20])

    def load_w() -> float:
        return fleet.load_w() + SITE_W

    time.sleep(30)
    wait_for("the limit", lambda: 0.9 * LIMIT_W < load_w() <= LIMIT_W, 10)
    if not stage.control:
        cluster.end_nodes(SIGKILL, *cluster.named("aggregator"))
    load = Trace(load_w, 45)
    over_s = load.seconds_with(lambda watts: watts > 1.05 * LIMIT_W)
    return verdict(
        over_s < 1, f"the feeder was over its limit for {over_s:.1f} of 45 s, at up to {max(load.values) / LIMIT_W:.0%}"
    )
