"""A device is revoked while its gateways hear no other node. Its relays know, so it must stop following within 30 s.

The control cuts nothing.
"""

from harness import wait_for, within
from harness.network import cut

from ..case import Stage, Wrong, case, need, verdict


@case
def revoked_device_follows_on(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([20])
    cluster.order("setpoint", "all", "--activation", "0.5", "--for-s", "600")
    wait_for("the devices to follow", lambda: all(fleet.orders()))
    if not stage.control:
        cut(cluster, gateways := cluster.named("gateway"), set(cluster.nodes) - set(gateways))
    cluster.enrol_rows(["0,,,revoke"])
    has_stopped = within(30, lambda: fleet.orders()[0] is None)
    need(all(fleet.orders()[1:]), "the other devices have stopped too")
    return verdict(has_stopped, f"30 s after its revocation, the device's order is {fleet.orders()[0]}")
