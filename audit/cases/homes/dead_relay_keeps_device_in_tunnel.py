"""A home's UDP works again while the first of its relays is dead. The agent must leave the tunnel.

In the control the second relay is dead.
"""

from signal import SIGKILL

from harness import wait_for, within
from harness.network import heal

from ..case import Stage, Wrong, case, verdict
from ..steering import batteries
from .tunnels import TUNNEL, block_udp, start_agent, start_tunnel, way


@case
def dead_relay_keeps_device_in_tunnel(stage: Stage) -> Wrong | None:
    cluster, _ = stage.started([20, 1], appliances=batteries(20), tables=TUNNEL)
    cluster.order("default-limit", "--w-per-device", "10000")
    start_tunnel(cluster)
    agent, [plant] = start_agent(cluster, [20])
    wait_for("UDP", lambda: way(cluster, 20) == "direct")
    block_udp(agent)
    cluster.order("setpoint", "0", "--activation", "0.5", "--for-s", "600")
    wait_for("the setpoint", lambda: plant.power_w < -1000 and way(cluster, 20) == "tunnel")
    cluster.end_nodes(SIGKILL, cluster.named("relay")[stage.control])
    heal()
    is_back = within(60, lambda: way(cluster, 20) == "direct")
    return verdict(is_back, f"60 s after UDP began to work, the device's way is: {way(cluster, 20)}")
