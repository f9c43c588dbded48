"""A site that draws 12 kW goes offline, on a feeder of 20 kW that a setpoint holds at its limit.

The feeder's gateway is then restarted in order. The limit must go on allowing for the site. The control has no restart.
"""

import time
from signal import SIGTERM

from harness import Appliance, Trace, wait_for

from ..case import Stage, Wrong, timed_case, verdict
from ..steering import LIMIT_W, limit, owner

SITE_W = 12_000


@timed_case
def gateway_move_forgets_offline_load(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([21], appliances=[Appliance() for _ in range(20)] + [Appliance(SITE_W, 0, 0)])
    limit(cluster, fleet)
    cluster.order("setpoint", "all", "--activation=-1", "--for-s", "600")
    fleet.collect(25)
    fleet.switch_off([20])

    def load_w() -> float:
        return fleet.load_w() + SITE_W

    time.sleep(62)  # Its ticket ends.
    wait_for("the limit", lambda: 0.9 * LIMIT_W < load_w() <= LIMIT_W, 10)
    if not stage.control:
        cluster.end_nodes(SIGTERM, gateway := owner(cluster, fleet, 0))
        cluster.start_nodes(gateway)
    load = Trace(load_w, 25)
    over_s = load.seconds_with(lambda watts: watts > 1.05 * LIMIT_W)
    return verdict(
        over_s < 1, f"the feeder was over its limit for {over_s:.1f} of 25 s, at up to {max(load.values) / LIMIT_W:.0%}"
    )
