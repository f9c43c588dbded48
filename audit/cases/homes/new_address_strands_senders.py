"""A router gets a new public address. It keeps the old one for flows in use, and the provider drops those.

Behind it are an agent, the example device and a concentrator, and each must come back. In the control the router's
address stays.
"""

import socket
import subprocess
from typing import Any

from harness import Deployment, DeviceProcess, wait_for, within
from harness.network import drop

from ..case import Stage, Wrong, case, verdict
from .tunnels import start_agent

CONCENTRATOR = ("127.0.0.1", 7100)


class Elsewhere(socket.socket):
    """Of a device that is not behind the router."""

    def __init__(self) -> None:
        super().__init__(type=socket.SOCK_DGRAM)
        self.bind(("127.0.0.2", 0))


class BehindConcentrator(socket.socket):
    """Of a device that has no other way."""

    def __init__(self) -> None:
        super().__init__(type=socket.SOCK_DGRAM)

    def sendto(self, datagram: Any, *rest: Any) -> int:
        host, port = rest[-1]
        envelope = bytes(10) + b"\xff\xff" + socket.inet_aton(host) + port.to_bytes(2, "little")
        return super().sendto(envelope + datagram, CONCENTRATOR)


@case
def new_home_address_strands_agent(stage: Stage) -> Wrong | None:
    cluster = Deployment.init(stage.binary, stage.folder, [23])
    ports = {cluster.port(it) for it in cluster.named("gateway") + cluster.named("relay")}

    def translate(public: str) -> None:
        rule = f"ip saddr 127.0.0.1 udp dport {ports} snat to {public}"
        chain = f"chain c {{ type nat hook postrouting priority 0; {rule}; }}"
        rules = f"table ip nat\nflush table ip nat\ntable ip nat {{ {chain}; }}"
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)

    translate("127.50.0.1")
    fleet = stage.start(cluster, 0)
    fleet.new_socket = Elsewhere
    fleet.switch_on(range(20))
    config = 'name = "c"\nlisten = "{}:{}"\nfeeders = [0]\nservers = ["127.0.0.0/8"]\n'.format(*CONCENTRATOR)
    (file := stage.folder / "concentrator.toml").write_text(config)
    subprocess.Popen([stage.binary, "concentrator", "--config", file])
    start_agent(cluster, [20])
    DeviceProcess(cluster, 21)
    fleet.new_socket = BehindConcentrator
    fleet.switch_on([22])

    def stranded() -> list[int]:
        devices = {id: cluster.get(f"/v1/devices/{id}") for id in (20, 21, 22)}
        return [id for id, it in devices.items() if it["state"] != "reporting" or not it["following"]]

    wait_for("all three to report and follow", lambda: not stranded())
    if not stage.control:
        translate("127.50.0.2")
        drop("ip saddr 127.50.0.1")
        wait_for("the old address to fail", lambda: len(stranded()) == 3)
    return verdict(within(40, lambda: not stranded()), f"devices {stranded()} are stranded")
