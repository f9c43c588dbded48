"""On each of six feeders, one device uses a tunnel and five are direct.

A gateway with a public IPv6 address is added, the tunnel is reloaded, and two old gateways are drained. All must go on
reporting. In the control it has IPv4.
"""

import socket
import time
from signal import SIGHUP
from typing import Any

from agent.home import udp_ports
from harness import Deployment, Json, wait_for, within
from harness.home_firewall import FROM_DEVICES, TO_DEVICES, follow_devices
from harness.network import drop
from harness.procedures import describe

from ..case import Stage, Wrong, case, need, verdict
from .tunnels import TUNNEL, start_agent, start_tunnel, way


class DualSocket(socket.socket):
    """Lets the harness's direct devices reach both versions of IP."""

    def __init__(self) -> None:
        super().__init__(socket.AF_INET6, socket.SOCK_DGRAM)

    def sendto(self, datagram: Any, *rest: Any) -> int:
        host, port = rest[-1]
        return super().sendto(datagram, (host if ":" in host else f"::ffff:{host}", port))


@case
def tunnel_reload_strands_devices(stage: Stage) -> Wrong | None:
    cluster = Deployment.init(stage.binary, stage.folder, [1000] * 6, tables=TUNNEL)
    fleet = stage.start(cluster, 0)
    fleet.new_socket = DualSocket
    tunnel, ids = start_tunnel(cluster), range(0, 6000, 1000)
    fleet.switch_on(id + n for id in ids for n in range(1, 6))
    agent, _ = start_agent(cluster, ids)
    wait_for("UDP", lambda: all(way(cluster, id) == "direct" for id in ids))
    follow_devices(udp_ports(agent.pid))
    drop(FROM_DEVICES, TO_DEVICES, heals=False)
    wait_for("the tunnel", lambda: all(way(cluster, id) == "tunnel" for id in ids))

    public = "127.0.4.2:13001" if stage.control else "[::1]:13001"
    describe(cluster, {"id": "gateway:3", "site": "site-3", "peer": "127.0.4.2:13000", "public": public})
    tunnel.send_signal(SIGHUP)
    cluster.start_nodes("gateway:3")
    cluster.order("node", "add", "gateway:3")
    for name in "gateway:0", "gateway:1":
        cluster.order("node", "drain", name)

    def moved() -> list[Json]:
        return [it for it in cluster.get("/v1/placement")["feeders"] if it["owner"] == 3]

    wait_for("a feeder on the new gateway", moved)
    time.sleep(60)
    need(moved(), "the new gateway has lost its feeders")
    silent = [id for id in ids if way(cluster, id) != "tunnel"]
    evidence = f"60 s after {len(moved())} feeders moved, {len(silent)} tunnelled devices are silent"
    evidence += f", and {fleet.acked_within(3)} of 30 direct ones are acked"
    if silent:
        tunnel.kill()
        tunnel.wait()
        start_tunnel(cluster)
        mended = within(20, lambda: all(way(cluster, id) == "tunnel" for id in ids))
        evidence += f"; a restart of the tunnel {'brings' if mended else 'does not bring'} them back"
    return verdict(not silent, evidence)
