"""The standby's TCP links to the coordinators fail, so it misses an order and can't be granted a lease.

The holder's links to the relays then lose a fifth of their packets. It could go on commanding, and the devices must
keep their commands. The control kills the standby instead.
"""

import time
from signal import SIGKILL

from harness import Trace
from harness.network import cut

from ..case import Stage, Wrong, timed_case, verdict


@timed_case
def stale_standby_ends_control(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([60])
    fleet.collect(30)
    number = cluster.get("/v1/regions/0")["controller"]
    holder, standby = f"controller:{number}", f"controller:{1 - number}"
    if stage.control:
        cluster.end_nodes(SIGKILL, standby)
    else:
        cut(cluster, [standby], cluster.named("coordinator"), "ip protocol tcp")
    cluster.order("setpoint", "all", "--activation=0.5", "--for-s", "600")
    time.sleep(8)
    cut(cluster, [holder], cluster.named("relay"), "numgen random mod 100 < 20")
    lacking = Trace(lambda: fleet.orders().count(None), 30)
    lost_s = lacking.seconds_with(lambda devices: devices > 30)
    return verdict(lost_s < 1, f"most devices had no command for {lost_s:.1f} of 30 s")
