"""Slow links between nodes. They are for a test that has network and process namespaces of its own."""

import collections
import fcntl
import os
import select
import struct
import subprocess
import sys
import time
from collections.abc import Iterable
from pathlib import Path

from .deployment import Deployment

TUNSETIFF, TUN_WITHOUT_HEADER = 0x400454CA, 0x1001
ROUTES = """link set late txqueuelen 10000 up
route add default dev late table 7
rule add pref 100 lookup local
rule del pref 0
rule add pref 1 fwmark 7 lookup 7
"""


class DelayLine:
    """Holds packets back for so many seconds, and loses none."""

    def __init__(self, seconds: float) -> None:
        tun = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(tun, TUNSETIFF, struct.pack("16sH22x", b"late", TUN_WITHOUT_HEADER))
        # A process of its own, so that the test's threads add nothing to the delay.
        code = f"from harness.delay_line import pass_on; pass_on({tun}, {seconds})"
        self.process = subprocess.Popen(
            [sys.executable, "-c", code],
            pass_fds=[tun],
            cwd=Path(__file__).parents[1],
            env=os.environ | {"PYTHONPATH": os.pathsep.join(map(os.path.abspath, sys.path))},
        )
        for device in "all", "late", "lo":
            for name, value in ("route_localnet", 1), ("accept_local", 1), ("rp_filter", 0):
                Path(f"/proc/sys/net/ipv4/conf/{device}/{name}").write_text(str(value))
        subprocess.run(["ip", "-batch", "-"], input=ROUTES, text=True, check=True)

    def between(self, cluster: Deployment, senders: Iterable[str], receivers: Iterable[str]) -> None:
        """One way only. Devices and clients are not delayed."""
        self._delay(f"ip saddr {hosts(cluster, senders)} ip daddr {hosts(cluster, receivers)}")

    def around(self, cluster: Deployment, nodes: Iterable[str]) -> None:
        """All that these nodes send and get, also to and from devices and clients."""
        addresses = hosts(cluster, nodes)
        self._delay(f"ip saddr {addresses}", f"ip daddr {addresses}")

    def _delay(self, *matches: str) -> None:
        rules = "; ".join(f"{match} meta mark set 7" for match in matches)
        table = f"table ip late {{ chain out {{ type route hook output priority 0; {rules}; }}; }}"
        subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)

    def end(self) -> None:
        subprocess.run(["nft", "delete", "table", "ip", "late"], check=True)


def hosts(cluster: Deployment, nodes: Iterable[str]) -> str:
    return "{ " + ", ".join(map(cluster.host, nodes)) + " }"


def pass_on(tun: int, seconds: float) -> None:
    held: collections.deque[tuple[float, bytes]] = collections.deque()
    while True:
        if select.select([tun], [], [], max(0, held[0][0] - time.monotonic()) if held else None)[0]:
            held.append((time.monotonic() + seconds, os.read(tun, 65536)))
        while held and held[0][0] <= time.monotonic():
            os.write(tun, held.popleft()[1])
