"""`nordlicht iec104`, and a master that sends single frames."""

import socket
import struct
import subprocess
import time

from .cluster import Cluster
from .waiting import wait_for

START_DATA, READ, SETPOINT = bytes([0x68, 4, 7, 0, 0, 0]), 102, 50
REQUEST, ACTIVATION = 5, 6


class Station:
    """It has one started link."""

    def __init__(self, cluster: Cluster, port: int, *options: str) -> None:
        line = [str(cluster.binary), "iec104", "--dir", str(cluster.dir), "--listen", f"127.0.0.1:{port}", *options]
        self.process = subprocess.Popen(line)
        self.link = wait_for("the station", lambda: socket.create_connection(("127.0.0.1", port), 20))
        self.frames, self.sent, self.taken = self.link.makefile("rb"), 0, 0
        time.sleep(1)
        self.link.sendall(START_DATA)

    def send(self, kind: int, cause: int, address: int, rest: bytes = b"") -> None:
        head = struct.pack("<HHBBHH", 2 * self.sent, 2 * self.taken, kind, 1, cause, 1)
        body = head + address.to_bytes(3, "little") + rest
        self.sent += 1
        self.link.sendall(bytes([0x68, len(body)]) + body)

    def answer(self, cause: int, address: int) -> tuple[bool, bytes]:
        """Whether the next answer with this cause and address is positive, and its data."""
        while True:
            frame = self.frames.read(self.frames.read(2)[1])
            if frame[0] & 1 == 0:
                self.taken += 1
                self.link.sendall(struct.pack("<BBHH", 0x68, 4, 1, 2 * self.taken))
                if (frame[6] & 63, int.from_bytes(frame[10:13], "little")) == (cause, address):
                    return not frame[6] & 64, frame[13:]

    def read(self, address: int) -> bytes:
        self.send(READ, REQUEST, address)
        return self.answer(REQUEST, address)[1]

    def send_setpoint(self, mw: float) -> None:
        """For region 0."""
        self.send(SETPOINT, ACTIVATION, 150, struct.pack("<fB", mw, 0))

    def close(self) -> None:
        self.link.shutdown(socket.SHUT_WR)
