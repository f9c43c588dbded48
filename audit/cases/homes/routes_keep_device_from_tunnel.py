"""A home's UDP to its own gateway is blocked, as by a firewall that lacks that address.

The other gateways answer. The agent must get its readings saved through the tunnel. In the control all gateways are
blocked.
"""

import time

from agent.home import udp_ports
from harness import wait_for, within
from harness.home_firewall import FROM_DEVICES, TO_DEVICES, follow_devices
from harness.network import drop

from ..case import Stage, Wrong, case, verdict
from ..steering import batteries
from .tunnels import TUNNEL, start_agent, start_tunnel, way


@case
def routes_keep_device_from_tunnel(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([21], appliances=batteries(20), tables=TUNNEL)
    start_tunnel(cluster)
    agent, _ = start_agent(cluster, [20])
    wait_for("UDP", lambda: way(cluster, 20) == "direct")
    follow_devices(udp_ports(agent.pid))
    owner = cluster.get("/v1/devices/20")["gateway"]
    blocked = cluster.gateway_ports() if stage.control else {cluster.port(f"gateway:{owner}")}
    drop(f"{FROM_DEVICES} udp dport {blocked}", f"{TO_DEVICES} udp sport {blocked}")
    time.sleep(8)
    is_saved = within(60, lambda: way(cluster, 20) != "silent")
    return verdict(
        is_saved, f"with UDP to {len(blocked)} of 3 gateways blocked, the device ends as: {way(cluster, 20)}"
    )
