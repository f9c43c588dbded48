"""One of three gateways has a disk that has slowly filled up. `status --wait` must not say that a node can be spared.

If it does, another gateway is stopped, as for an upgrade, and readings must still be acked. The control fills no disk.
"""

import time
from signal import SIGTERM

from harness import Deployment
from harness.disks import Disk
from harness.tools import attempt

from ..case import Stage, Wrong, case, verdict


@case
def wait_ignores_full_gateway(stage: Stage) -> Wrong | None:
    cluster = Deployment.init(stage.binary, stage.folder, [10] * 3)
    disk = Disk(cluster, "gateway:0")
    fleet = stage.start(cluster, 30)
    if not stage.control:
        for room in (64_000, 32_000, 16_000, 8_000, 0):
            disk.fill(room)
            time.sleep(3)
    time.sleep(5)
    code, said = attempt(cluster, "status", "--wait", "20")
    if code:
        return verdict(not stage.control, f"`status --wait` exits {code}")
    with cluster.open("/metrics") as reply:
        print(*[it for it in reply.read().decode().splitlines() if "disk" in it and "gateway:0" in it], sep="\n")
    cluster.end_nodes(SIGTERM, "gateway:1")
    time.sleep(3)
    acked, shown = fleet.acked_within(15), [line for line in said.splitlines() if line.startswith("gateway:0")]
    return verdict(
        acked == 30,
        f"`status --wait` exits 0, and prints {shown}; without gateway:1, {acked} of 30 devices get an ack in 15 s",
    )
