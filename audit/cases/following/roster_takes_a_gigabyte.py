"""Two viewers ask for the roster of 4 million devices with scattered ids, and read nothing of it.

The manual allows 256 MiB for all replies that clients have yet to take. The aggregator may grow by twice that.
In the control the ids are consecutive.
"""

import socket
import time

from harness import Deployment

from ..case import Stage, Wrong, case_by_name, need, verdict
from .common import FEWEST_NODES, megabytes, start

DEVICES, FEEDERS = 4_000_000, 240


@case_by_name(cores=2)
def roster_takes_a_gigabyte(stage: Stage) -> Wrong | None:
    cluster = Deployment.init(stage.binary, stage.folder, [1] * FEEDERS, 2, sites=FEWEST_NODES)
    start(cluster, range(2))
    step = 1 if stage.control else 2_654_435_761
    with (stage.folder / "devices.csv").open("w") as file:
        file.write("device,feeder\n")
        file.writelines(f"{1000 + it * step % 4_000_000_007},{it * FEEDERS // DEVICES}\n" for it in range(DEVICES))
    cluster.cli("enrol", "--force", file.name)
    time.sleep(5)
    token = cluster.cli("token", "--role", "viewer").strip()
    before, (host, port) = megabytes(cluster, "aggregator:0"), cluster.api.removeprefix("http://").split(":")
    links = [socket.create_connection((host, int(port))) for _ in range(2)]
    for link in links:
        link.sendall(f"GET /v1/roster HTTP/1.1\r\nHost: {host}\r\nAuthorization: Bearer {token}\r\n\r\n".encode())
    heads = [link.recv(12, socket.MSG_PEEK).decode() for link in links]
    need("HTTP/1.1 200" in heads, f"no roster: {heads}")
    time.sleep(5)
    held = megabytes(cluster, "aggregator:0")
    return verdict(
        held - before <= 512,
        f"with {DEVICES:,} devices the aggregator grew from {before} to {held} MiB, and holds that",
    )
