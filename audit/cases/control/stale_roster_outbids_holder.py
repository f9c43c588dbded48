"""The standby's TCP links to the coordinators fail. One device is then revoked, and a setpoint is ordered.

The holder is sound, so the other devices must keep their commands. The control revokes nothing.
"""

import time

from harness import Trace
from harness.network import cut

from ..case import Stage, Wrong, timed_case, verdict


@timed_case
def stale_roster_outbids_holder(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([60])
    fleet.collect(30)
    standby = f"controller:{1 - cluster.get('/v1/regions/0')['controller']}"
    cut(cluster, [standby], cluster.named("coordinator"), "ip protocol tcp")
    if not stage.control:
        cluster.enrol_rows(["59,,,revoke"])
    time.sleep(3)
    cluster.order("setpoint", "all", "--activation=0.5", "--for-s", "600")
    lacking = Trace(lambda: fleet.orders().count(None), 30)
    lost_s = lacking.seconds_with(lambda devices: devices > 30)
    return verdict(lost_s < 1, f"most devices had no command for {lost_s:.1f} of 30 s")
