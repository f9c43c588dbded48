"""The holder's packets of over 200 bytes are lost. That takes its commands, and neither its probes nor its renewals.

No device may fall to its default, since the standby is sound. In the control, all of its packets are lost.
"""

from harness import Trace
from harness.network import drop

from ..case import Stage, Wrong, timed_case, verdict


@timed_case
def lost_commands_keep_lease(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([20])
    holder = f"controller:{cluster.get('/v1/regions/0')['controller']}"
    drop(f"ip saddr {cluster.host(holder)} ip length > {0 if stage.control else 200}")
    reverted_s = Trace(fleet.commanded, 10).seconds_with(lambda devices: devices < 20)
    return verdict(reverted_s == 0, f"devices were on their default for {reverted_s:.1f} of 10 s")
