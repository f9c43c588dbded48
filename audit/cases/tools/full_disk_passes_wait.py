"""One of three gateways is restarted on a full disk.

If `status --wait` passes, the cluster must be able to spare another.
"""

import time
from signal import SIGTERM

from harness import Deployment
from harness.disks import Disk

from ..case import Stage, Wrong, case
from .sparing import stop_after_wait


@case
def full_disk_passes_wait(stage: Stage) -> Wrong | None:
    cluster = Deployment.init(stage.binary, stage.folder, [4, 4, 4])
    disk = Disk(cluster, "gateway:0")
    fleet = stage.start(cluster, 12)
    if not stage.control:
        disk.fill()
    time.sleep(15)
    cluster.end_nodes(SIGTERM, "gateway:0")
    cluster.start_nodes("gateway:0")
    time.sleep(15)
    return stop_after_wait(stage, cluster, fleet, "gateway:1")
