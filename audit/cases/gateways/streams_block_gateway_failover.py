"""Each of 60 regions gets a setpoint a second, the sites are 30 ms apart, and a gateway dies."""

import collections
import fcntl
import multiprocessing
import os
import select
import signal
import struct
import subprocess
import threading
import time
from pathlib import Path

from harness import Deployment, within
from harness.api import call, ticket
from harness.readings import pair

from ..case import Stage, Wrong, need, timed_case, verdict

REGIONS, DEVICES, ROUND_TRIP_S, PATIENCE_S = 60, 20, 0.03, 20


def hold_packets(tun: int) -> None:
    held: collections.deque[tuple[float, bytes]] = collections.deque()
    while True:
        if select.select([tun], [], [], max(0, held[0][0] - time.monotonic()) if held else None)[0]:
            held.append((time.monotonic() + ROUND_TRIP_S / 2, os.read(tun, 65536)))
        while held and held[0][0] <= time.monotonic():
            os.write(tun, held.popleft()[1])


def move_sites_apart() -> None:
    """Packets between sites are delayed, and none is lost. Call it before any thread starts."""
    tun = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tun, 0x400454CA, struct.pack("16sH22x", b"late", 0x1001))  # TUNSETIFF, without a header.
    multiprocessing.get_context("fork").Process(target=hold_packets, args=(tun,), daemon=True).start()
    for device in "all", "late", "lo":
        for name, value in ("route_localnet", 1), ("accept_local", 1), ("rp_filter", 0):
            Path(f"/proc/sys/net/ipv4/conf/{device}/{name}").write_text(str(value))
    routes = "link set late txqueuelen 10000 up\nroute add default dev late table 7\n"
    routes += "rule add pref 100 lookup local\nrule del pref 0\nrule add pref 1 fwmark 7 lookup 7\n"
    subprocess.run(["ip", "-batch", "-"], input=routes, text=True, check=True)
    sites = [f"127.0.{site}.0/24" for site in (1, 2, 3)]
    rules = "".join(f"ip saddr {a} ip daddr {b} meta mark set 7; " for a in sites for b in sites if a != b)
    table = f"table ip late {{ chain out {{ type route hook output priority 0; {rules}}}; }}"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)


def stream(cluster: Deployment, region: int, began: float, statuses: list[int], done: threading.Event) -> None:
    """Once a second, and the regions take turns."""
    while not done.wait(1 - (time.monotonic() - began - region / REGIONS) % 1):
        statuses.append(call(cluster, f"/v1/regions/{region}/stream", {"mw": 0.001}, ticket(cluster))[0])


@timed_case
def streams_block_gateway_failover(stage: Stage) -> Wrong | None:
    """Its feeders must pass to their copies. The control has no streams."""
    move_sites_apart()
    cluster = Deployment.init(stage.binary, stage.folder, [DEVICES] + [1] * (REGIONS - 1), REGIONS)
    fleet = stage.start(cluster, DEVICES)
    statuses: list[int] = []
    began, done = time.monotonic(), threading.Event()
    for region in () if stage.control else range(REGIONS):
        threading.Thread(target=stream, args=(cluster, region, began, statuses, done), daemon=True).start()
    time.sleep(4)
    need(stage.control or statuses.count(200) > 2 * REGIONS, f"the streams got {collections.Counter(statuses)}")
    owner = pair(cluster)[0]
    cluster.end_nodes(signal.SIGKILL, owner)
    killed = time.monotonic()
    has_moved = within(PATIENCE_S, lambda: pair(cluster)[0] != owner)
    waited_s, acked = time.monotonic() - killed, fleet.acked_within(3)
    [state] = (it["state"] for it in cluster.get("/v1/nodes")["nodes"] if f"{it['role']}:{it['id']}" == owner)
    done.set()
    return verdict(
        has_moved and waited_s < 3 and acked == DEVICES,
        f"{waited_s:.1f} s after its death the feeder {'has' if has_moved else 'has not'} left {owner}, which is "
        f"`{state}`; {acked} of {DEVICES} devices get acks; the setpoints got {dict(collections.Counter(statuses))}",
    )
