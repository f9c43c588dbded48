"""Names the UDP of devices that run as processes, for nftables. Their ports won't do, since a device without answers
takes a new one. So those processes run in a group of their own, which only root can give them."""

import os
import subprocess
from collections.abc import Iterable
from pathlib import Path

MAPS_ALL_GROUPS = Path("/proc/self/gid_map").read_text().split()[-1:] != ["1"]
GROUP = 4242 if os.geteuid() == 0 and MAPS_ALL_GROUPS else None
"""For `subprocess.Popen`."""

FROM_DEVICES, TO_DEVICES = "meta mark 1", "meta mark 2"


def follow_devices(ports: Iterable[int]) -> None:
    """From now on the two matches above fit these ports, and every other from which a process of the group sends."""
    assert GROUP is not None, "this needs root"
    table = f"""table inet homes {{
        set ports {{ type inet_service; flags dynamic; elements = {set(ports)}; }}
        chain mark_them {{
            type filter hook output priority -100
            meta skgid {GROUP} add @ports {{ udp sport }}
            meta skgid != {GROUP} udp sport @ports delete @ports {{ udp sport }}
            udp sport @ports meta mark set 1
            udp dport @ports meta mark set 2
        }}
    }}"""
    subprocess.run(
        ["nft", "-f", "-"], input=f"table inet homes\nflush table inet homes\n{table}", text=True, check=True
    )
