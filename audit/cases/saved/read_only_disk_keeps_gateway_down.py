"""After a power cut, the gateway with the readings has a read-only file system, and the other has a new disk."""

import subprocess

from harness import Deployment, wait_for, within
from harness.disks import Disk
from harness.readings import lacking, total

from ..case import Stage, Wrong, case, verdict


@case
def read_only_disk_keeps_gateway_down(stage: Stage) -> Wrong | None:
    cluster = Deployment.init(stage.binary, stage.folder, [8], sites={"gateway": (0, 1)})
    disk = Disk(cluster, "gateway:0")
    fleet = stage.start(cluster, 8)
    acked = fleet.collect(25)
    cluster.stop()
    if not stage.control:
        subprocess.run(["mount", "-o", "remount,ro", disk.path], check=True)
    cluster.wipe("gateway:1", unasked=True)
    cluster.start_nodes(*cluster.nodes)
    wait_for("an answer", lambda: cluster.status())
    are_back = within(15, lambda: not lacking(cluster, acked)[0])
    return verdict(are_back, f"some of {total(acked)} acked readings are out of reach, though a disk can give them all")
