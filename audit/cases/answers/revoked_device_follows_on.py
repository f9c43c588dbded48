"""A device is revoked while its gateways hear no other node. Its relays know, so it must stop following within 30 s.

The control cuts nothing.
"""

from signal import SIGKILL

from harness import soon, wait_for, within
from harness.network import cut

from ..case import Stage, Wrong, case, need, verdict


def revoke_unknown_to_gateways(stage: Stage, devices: int, dead_relays: int, allowed_s: int) -> Wrong | None:
    cluster, fleet = stage.started([20])
    cluster.order("setpoint", "all", "--activation", "0.5", "--for-s", "600")
    wait_for("the devices to follow", lambda: all(fleet.orders()))
    if not stage.control:
        cut(cluster, gateways := cluster.named("gateway"), set(cluster.nodes) - set(gateways))
        cluster.end_nodes(SIGKILL, *cluster.named("relay")[:dead_relays])
    cluster.enrol_rows([f"{id},,,revoke" for id in range(devices)])
    has_stopped = within(allowed_s, lambda: fleet.orders()[:devices] == [None] * devices)
    need(soon(lambda: all(fleet.orders()[devices:])), "the other devices have stopped too")
    has_stopped &= fleet.orders()[:devices] == [None] * devices
    return verdict(has_stopped, f"{allowed_s} s after the revocation, the orders are {fleet.orders()[:devices]}")


@case
def revoked_device_follows_on(stage: Stage) -> Wrong | None:
    return revoke_unknown_to_gateways(stage, devices=1, dead_relays=0, allowed_s=30)
