"""The 64 allowed clients stream the windows of 2,400 feeders, and all stall for 8 s, as when their site's link does.

The manual allows 256 MiB for replies that clients have yet to take. The aggregator may grow by twice that.
In the control they stream the 12 regions.
"""

import contextlib
import select
import socket
import time

from harness import Deployment

from ..case import Stage, Wrong, case_by_name, need, verdict
from .common import FEWEST_NODES, megabytes, start

STREAMS = 64


def read(links: list[socket.socket], seconds: float) -> None:
    buffer, until = bytearray(1 << 20), time.monotonic() + seconds
    while time.monotonic() < until and links:
        for link in select.select(links, [], [], 0.1)[0]:
            with contextlib.suppress(OSError):
                if link.recv_into(buffer):
                    continue
            links.remove(link)


@case_by_name(cores=2)
def live_streams_take_gigabytes(stage: Stage) -> Wrong | None:
    cluster = Deployment.init(stage.binary, stage.folder, [1] * 2400, 12, sites=FEWEST_NODES)
    start(cluster, range(4))
    time.sleep(10)
    path = "/v1/regions/live" if stage.control else "/v1/feeders/live"
    host, port = cluster.api.removeprefix("http://").split(":")
    before, links = (
        megabytes(cluster, "aggregator:0"),
        [socket.create_connection((host, int(port))) for _ in range(STREAMS)],
    )
    for link in links:
        link.sendall(f"GET {path} HTTP/1.1\r\nHost: {host}\r\nAuthorization: Bearer {cluster.token}\r\n\r\n".encode())
    read(links, 1)
    need(len(links) == STREAMS, "some streams were refused")
    time.sleep(8)
    read(links, 12)
    most = megabytes(cluster, "aggregator:0", "VmHWM")
    return verdict(
        most - before <= 512,
        f"the aggregator grew from {before} to {most} MiB; {len(links)} streams are left",
        most - before,
    )
