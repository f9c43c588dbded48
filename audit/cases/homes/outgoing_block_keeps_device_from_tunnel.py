"""A home's firewall begins to drop outgoing UDP, while commands still come in.

The agent must turn to the tunnel, and go on following a setpoint. In the control the firewall drops both ways.
"""

from harness import Trace, wait_for

from ..case import Stage, Wrong, timed_case, verdict
from .tunnels import beside_a_tunnel, block_udp, way


@timed_case
def outgoing_block_keeps_device_from_tunnel(stage: Stage) -> Wrong | None:
    cluster, agent, plant = beside_a_tunnel(stage)
    cluster.order("setpoint", "0", "--activation", "0.5", "--for-s", "600")
    wait_for("the setpoint", lambda: plant.power_w < -1000 and way(cluster, 20) == "direct")
    block_udp(agent, ["sport"] + ["dport"] * stage.control, hook="output")
    idle_s = Trace(lambda: plant.power_w, 115).seconds_with(lambda watts: watts > 0)
    return verdict(
        idle_s < 10, f"the battery was on its default for {idle_s:.0f} of the next 115 s, beside a working tunnel"
    )
