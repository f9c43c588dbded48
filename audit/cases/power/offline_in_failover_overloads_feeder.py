"""30 batteries would draw 60 kW, and relief holds their feeder at its limit of 30 kW.

Eight go offline just as their gateway crashes, and fall back to their baselines. The others have the headroom to make
up for that, and must. In the control the gateway runs on.
"""

import time
from signal import SIGKILL

from harness import Trace, wait_for

from ..case import Stage, Wrong, timed_case, verdict
from ..steering import batteries, owner

LIMIT_W = 30_000


@timed_case
def offline_in_failover_overloads_feeder(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.settled([30], appliances=batteries(30, 2_000))
    cluster.order("feeder-limit", "0", "--watts", str(LIMIT_W))
    wait_for("relief", lambda: fleet.load_w() <= LIMIT_W)
    fleet.collect(15)
    gateway = owner(cluster, fleet, 0)
    fleet.deaf = set(range(8))
    fleet.delay_s = lambda device, port: None if device in fleet.deaf else 0
    if not stage.control:
        cluster.end_nodes(SIGKILL, gateway)
    time.sleep(6)
    load = Trace(fleet.load_w, 10)
    over_s = load.seconds_with(lambda watts: watts > 1.05 * LIMIT_W)
    return verdict(
        over_s < 1, f"the feeder was over its limit for {over_s:.1f} of 10 s, at up to {max(load.values) / LIMIT_W:.0%}"
    )
