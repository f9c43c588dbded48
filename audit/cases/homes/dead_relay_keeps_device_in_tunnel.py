"""A home's UDP works again while the first of its relays is dead. The agent must leave the tunnel.

In the control the second relay is dead.
"""

from signal import SIGKILL

from harness import wait_for, within
from harness.network import heal

from ..case import Stage, Wrong, case, verdict
from .tunnels import beside_a_tunnel, block_udp, way


@case
def dead_relay_keeps_device_in_tunnel(stage: Stage) -> Wrong | None:
    cluster, agent, plant = beside_a_tunnel(stage)
    wait_for("UDP", lambda: way(cluster, 20) == "direct")
    block_udp(agent)
    cluster.order("setpoint", "0", "--activation", "0.5", "--for-s", "600")
    wait_for("the setpoint", lambda: plant.power_w < -1000 and way(cluster, 20) == "tunnel")
    cluster.end_nodes(SIGKILL, cluster.named("relay")[stage.control])
    heal()
    is_back = within(60, lambda: way(cluster, 20) == "direct")
    return verdict(is_back, f"60 s after UDP began to work, the device's way is: {way(cluster, 20)}")
