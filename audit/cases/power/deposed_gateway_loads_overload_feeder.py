"""A feeder's gateway is cut off from the coordinators and the other gateways, and so loses the feeder.

It still reaches the aggregators. The demand then rises from 50 to 150% of the limit, and must be relieved within 2 s.
The control kills that gateway instead.
"""

import time
from signal import SIGKILL

from harness import Appliance, Trace, wait_for
from harness.network import cut

from ..case import Stage, Wrong, timed_case, verdict
from ..steering import LIMIT_W, limit, owner


@timed_case
def deposed_gateway_loads_overload_feeder(stage: Stage) -> Wrong | None:
    homes = [Appliance(500) for _ in range(20)]
    cluster, fleet = stage.started([20], appliances=homes)
    limit(cluster, fleet)
    old = owner(cluster, fleet, 0)
    if stage.control:
        cluster.end_nodes(SIGKILL, old)
    else:
        cut(cluster, [old], cluster.named("coordinator") + cluster.named("gateway"))
    wait_for("a new owner", lambda: all(owner(cluster, fleet, it) != old for it in range(20)), 40)
    fleet.collect(25)
    for home in homes:
        home.baseline_w = 1_500
    time.sleep(3)
    load = Trace(fleet.load_w, 20)
    over_s = load.seconds_with(lambda watts: watts > 1.05 * LIMIT_W)
    peak = max(load.values) / LIMIT_W
    return verdict(
        over_s < 0.2,
        f"from 3 s after the rise, the feeder was over its limit for {over_s:.1f} of 20 s, at up to {peak:.0%}",
    )
