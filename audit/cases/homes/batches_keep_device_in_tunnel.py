"""Live batches are on. A home's UDP is blocked for a while, so the agent turns to the tunnel.

Once UDP works again it must go back, since it tries UDP every 10 s. In the control live batches are off.
"""

import time

from harness import wait_for, within
from harness.network import heal

from ..case import Stage, Wrong, case, verdict
from ..steering import batteries
from .tunnels import TUNNEL, block_udp, start_agent, start_tunnel, way


@case
def batches_keep_device_in_tunnel(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([20, 1], appliances=batteries(20), tables=TUNNEL)
    cluster.order("batches", "0", "off" if stage.control else "on")
    start_tunnel(cluster)
    agent, _ = start_agent(cluster, [20])
    wait_for("UDP", lambda: way(cluster, 20) == "direct")
    block_udp(agent)
    wait_for("the tunnel", lambda: way(cluster, 20) == "tunnel")
    time.sleep(5)
    heal()
    began = time.monotonic()
    is_back = within(90, lambda: way(cluster, 20) == "direct")
    return verdict(
        is_back, f"{time.monotonic() - began:.0f} s after UDP came back, the device's connection is: {way(cluster, 20)}"
    )
