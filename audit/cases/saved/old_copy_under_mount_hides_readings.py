"""Both gateways' folders are copied to disks, which are mounted over them. Later they run without those, and stop.

In the control, the old folders are emptied first.
"""

import time
from signal import SIGTERM

from harness.disks import Disk
from harness.readings import lacking, total

from ..case import Stage, Wrong, case, verdict
from .displaced_pair_hides_readings import deployed


@case
def old_copy_under_mount_hides_readings(stage: Stage) -> Wrong | None:
    cluster = deployed(stage)
    fleet, gateways = stage.start(cluster, 8), cluster.named("gateway")
    cluster.end_nodes(SIGTERM, *gateways)
    disks = [Disk(cluster, name, leaves_copy=not stage.control) for name in gateways]
    for step in Disk.unmount, Disk.mount:
        cluster.start_nodes(*gateways)
        fleet.collect(30)
        cluster.end_nodes(SIGTERM, *gateways)
        for disk in disks:
            step(disk)
    acked = {device: list(times) for device, times in fleet.saved.items()}
    cluster.start_nodes(*gateways)
    fleet.collect(25)
    time.sleep(5)
    gone, _ = lacking(cluster, acked)
    return verdict(not gone, f"{gone} of {total(acked)} acked readings are only in folders that the mounts hide")
