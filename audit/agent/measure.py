"""Prints the agent's memory, and the time from a command to the register. Give `run` a release build, and --measure."""

import os
import socket
import statistics
import struct
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from .home import Home

STEPS, ETH_P_IP, SO_TIMESTAMP, PUSH, COMMAND, WRITE = 40, 0x0800, 29, 8, 0x80, 16


def delays_ms(home: Home, hz: float) -> list[tuple[float, float]]:
    """Sets the frequency. From each changed command to the first request, and to the last write, by kernel stamps."""
    inverter, port = home.inverters["setpoint"], home.agent_ports()[0]
    enable = struct.pack(">BH", WRITE, inverter.base + inverter.places["WSetEna"][0])
    delays: list[tuple[float, float]] = []
    response, heard, asked = None, 0.0, 0.0
    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_IP)) as tap:
        tap.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMP, 1)
        tap.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8 << 20)
        end = float("inf")
        while time.monotonic() < end:
            packet, [(_, _, stamp)], _, _ = tap.recvmsg(100, 64)
            (seconds, us), to = struct.unpack("qq", stamp), int.from_bytes(packet[22:24])
            ms = seconds * 1e3 + us / 1e3
            if packet[9] == socket.IPPROTO_UDP and to == port and packet[28] == COMMAND:
                before, (response,) = response, struct.unpack_from("<h", packet, 28 + 27)
                if before is None:
                    home.set_frequency(hz)
                    end = time.monotonic() + 0.5
                elif abs(response) > abs(before) + 15:
                    heard = heard or ms
            elif heard and to == inverter.port and packet[33] & PUSH:
                asked = asked or ms
                if packet[-8:-5] == enable:
                    delays.append((asked - heard, ms - heard))
                    heard = asked = 0
    return delays


def main() -> None:
    with tempfile.TemporaryDirectory() as folder, ExitStack() as cleanup:
        home, began = Home(Path(os.environ["NORDLICHT"]), Path(folder), cleanup), time.monotonic()
        home.push()
        # The steps are too small for a late meter to contradict.
        delays = [ms for step in range(2 * STEPS) for ms in delays_ms(home, 50.1 + step % 2 * 0.04)]
        for name, times in zip(["first request", "last write"], zip(*delays, strict=True), strict=True):
            print(f"{name}: median {statistics.median(times):.2f} ms, longest of {len(times)} {max(times):.2f} ms")
        process = Path(f"/proc/{home.agent.pid}")
        print(*(it for it in (process / "status").read_text().splitlines() if it.startswith(("VmHWM", "Rss"))))
        print(f"{int((process / 'schedstat').read_text().split()[0]) / 1e9 / (time.monotonic() - began):.2%} of a core")


if __name__ == "__main__":
    main()
