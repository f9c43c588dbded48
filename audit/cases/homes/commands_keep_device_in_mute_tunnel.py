"""UDP is blocked, and the tunnel in use can no longer send to the relays, though their commands still reach it.

The agent's hellos go unanswered, so it must call the other tunnel. In the control the way is cut in both directions.
"""

import subprocess
import time

from harness import Deployment, wait_for, within
from harness.network import drop

from ..case import Stage, Wrong, case, verdict
from ..steering import batteries, dispatch
from .hung_tunnel import TABLES, ports
from .tunnels import block_udp, start_agent, way

GROUPS = (4300, 4301)
"""One for each tunnel, by which nftables knows its datagrams."""


def start_tunnel(cluster: Deployment, number: int) -> subprocess.Popen[bytes]:
    config = cluster.dir / f"tunnels/t{number}.toml"
    return subprocess.Popen([cluster.binary, "tunnel", "--config", config], group=GROUPS[number])


@case
def commands_keep_device_in_mute_tunnel(stage: Stage) -> Wrong | None:
    cluster, _ = stage.started([20, 1], appliances=batteries(20), tables=TABLES)
    cluster.order("default-limit", "--w-per-device", "10000")
    tunnels = [start_tunnel(cluster, it) for it in (0, 1)]
    agent, [plant] = start_agent(cluster, [20])
    wait_for("the agent", lambda: way(cluster, 20) == "direct")
    block_udp(agent)
    dispatch(cluster, 20_000)
    time.sleep(15)
    wait_for("control through a tunnel", lambda: way(cluster, 20) == "tunnel" and plant.setpoint_w is not None, 60)
    used = max((0, 1), key=lambda it: len(ports(tunnels[it], "-t")))
    relays = {cluster.port(it) for it in cluster.named("relay")}
    if stage.control:
        drop(f"udp sport {relays} udp dport {ports(tunnels[used], '-ua')}")
    drop(f"meta skgid {GROUPS[used]} udp dport {relays}", hook="output")
    time.sleep(20)  # Under a dispatch, its ticket has ended by then.
    is_back = within(40, lambda: plant.setpoint_w is not None)
    return verdict(is_back, f"up to 60 s after the cut, beside a working tunnel, its setpoint is {plant.setpoint_w}")
