"""A concentrator must keep its devices waiting while the relays are down, whatever a sender without keys tells it.

300 devices greet every 2 s. A socket that has never greeted sends one notice 0x71 with a made-up id, but not in the
control. Only clear headers matter here.
"""

import os
import socket
import time
from contextlib import suppress

from harness import wait_for

from ..case import Stage, Wrong, timed_case, verdict
from .concentrator import ADDRESS, alone

DEVICES, HELLO, WAIT, ANSWERED_DIRECT = 300, b"\x55", 0x70, b"\x71"


@timed_case
def stray_notice_frees_all(stage: Stage) -> Wrong | None:
    cluster = alone(stage, DEVICES)
    host, port = socket.inet_aton(cluster.host("relay:0")), cluster.port("relay:0")
    relay = bytes(10) + b"\xff\xff" + host + port.to_bytes(2, "little")
    links = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(DEVICES)]

    def told_to_wait() -> int:
        for id, link in enumerate(links):
            link.sendto(relay + HELLO + id.to_bytes(4, "little") + os.urandom(53), ADDRESS)
            time.sleep(1.5 / DEVICES)
        time.sleep(0.5)
        told = 0
        for link in links:
            with suppress(BlockingIOError):
                told += link.recv(99, socket.MSG_DONTWAIT)[0] == WAIT
        return told

    wait_for("notices", lambda: told_to_wait() > 0.8 * DEVICES)
    if not stage.control:
        socket.socket(type=socket.SOCK_DGRAM).sendto(relay + ANSWERED_DIRECT + bytes([0xEE] * 8), ADDRESS)
    told = [told_to_wait() for _ in range(3)]
    return verdict(min(told) > 0.5 * DEVICES, f"of {DEVICES} devices, {told} are told to wait in rounds of 2 s")
