"""Devices behind a concentrator follow "Changing your port" of the protocol's page, and all gateways are down for 13 s.

So their readings move to a new port, while their votes keep the old one. They must be acked once the gateways are back.
They lack only the optional way past a concentrator. In the control the gateways are down for 5 s, and no port changes.
"""

import selectors
import socket
import time
from signal import SIGKILL
from typing import Any

from harness import Deployment, Fleet, within
from harness.tools import launch
from uplink import OF_RELAYS, PortWatch

from ..case import Stage, Wrong, timed_case, verdict

HOST, PORT, DEVICES = "127.0.0.1", 7100, 40


class Port(socket.socket):
    """A device's first socket sends for both lanes, each on the port that it has by then."""

    def __init__(self, fleet: Fleet, watches: list[PortWatch]) -> None:
        super().__init__(type=socket.SOCK_DGRAM)
        self.fleet, self.lanes, self.watches = fleet, [self, self], watches

    def sendto(self, frame: bytes, server: tuple[str, int]) -> int:  # type: ignore[override]
        lane = frame[0] & 0xF0 in OF_RELAYS
        if self.watches[lane].needs_new_port(frame):
            self.lanes[lane] = Port(self.fleet, self.watches)
            self.fleet.sockets.register(self.lanes[lane], selectors.EVENT_READ, self.fleet.sockets.get_key(self).data)
        envelope = bytes(10) + b"\xff\xff" + socket.inet_aton(server[0]) + server[1].to_bytes(2, "little")
        return socket.socket.sendto(self.lanes[lane], envelope + frame, (HOST, PORT))

    def recvfrom(self, most: int, flags: int = 0) -> tuple[bytes, Any]:
        datagram, source = super().recvfrom(most, flags)
        self.watches[datagram[0] & 0xF0 in OF_RELAYS].on_received(datagram)
        return datagram, source


@timed_case
def new_port_loses_concentrator_seat(stage: Stage) -> Wrong | None:
    cluster = Deployment.init(stage.binary, stage.folder, [DEVICES])
    cluster.start()
    config = f'name = "c"\nlisten = "{HOST}:{PORT}"\nfeeders = [0]\nservers = ["127.0.0.0/8"]\n'
    (file := stage.folder / "concentrator.toml").write_text(config)
    launch(stage.binary, "concentrator", "--config", file)
    fleet = Fleet(cluster)
    fleet.new_socket = lambda: Port(fleet, [PortWatch(), PortWatch()])
    fleet.switch_on(range(DEVICES))
    fleet.wait_until_steady()
    cluster.wait_until_healthy()
    cluster.end_nodes(SIGKILL, *cluster.named("gateway"))
    time.sleep(5 if stage.control else 13)
    cluster.start_nodes(*cluster.named("gateway"))
    cluster.wait_until_healthy()
    are_acked = within(40, lambda: fleet.acked_within(3) == DEVICES)
    return verdict(are_acked, f"after the gateways' return, {fleet.acked_within(3)} of {DEVICES} get acks")
