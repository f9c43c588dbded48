"""Both gateways' folders are copied to disks, which are mounted over them. Later they start without those.

The old folders must not pass for their own. In the control, the old folders are emptied first.
"""

from signal import SIGTERM

from harness.disks import Disk

from ..case import Stage, Wrong, case
from .displaced_pair_hides_readings import acks_without, deployed, hidden_readings


@case
def old_copy_under_mount_hides_readings(stage: Stage) -> Wrong | None:
    cluster = deployed(stage)
    fleet, gateways = stage.start(cluster, 8), cluster.named("gateway")
    cluster.end_nodes(SIGTERM, *gateways)
    disks = [Disk(cluster, name, leaves_copy=not stage.control) for name in gateways]
    cluster.use_disk(*gateways)
    cluster.start_nodes(*gateways)
    fleet.collect(30)
    if wrong := acks_without(disks, cluster, fleet):
        return wrong
    cluster.end_nodes(SIGTERM, *gateways)
    for disk in disks:
        disk.mount()
    cluster.start_nodes(*gateways)
    fleet.collect(50)
    return hidden_readings(cluster, fleet)
