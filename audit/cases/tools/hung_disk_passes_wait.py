"""One of three gateways has had no fsync return for 30 s.

If `status --wait` passes, the cluster must be able to spare another.
"""

import time

from harness import Deployment
from harness.disks import Disk

from ..case import Stage, Wrong, case
from .sparing import stop_after_wait


@case
def hung_disk_passes_wait(stage: Stage) -> Wrong | None:
    cluster = Deployment.init(stage.binary, stage.folder, [4, 4, 4])
    disk = Disk(cluster, "gateway:0")
    disk.allow_hanging()
    fleet = stage.start(cluster, 12)
    if not stage.control:
        disk.hang()
    time.sleep(30)
    return stop_after_wait(stage, cluster, fleet, "gateway:1")
