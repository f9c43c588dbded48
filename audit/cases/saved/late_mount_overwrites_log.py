"""After a power cut, the gateways start 3 s before their disks are mounted. What is on those disks must survive."""

import time
from signal import SIGTERM

from harness import Deployment
from harness.disks import Disk
from harness.readings import lacking

from ..case import Stage, Wrong, case, verdict


@case
def late_mount_overwrites_log(stage: Stage) -> Wrong | None:
    cluster = Deployment.init(stage.binary, stage.folder, [8], sites={"gateway": (0, 1)})
    disks = [Disk(cluster, name) for name in cluster.named("gateway")]
    late = [] if stage.control else disks
    fleet = stage.start(cluster, 8)
    fleet.collect(25)
    cluster.stop()
    fleet.switch_off(range(8))
    acked, gateways = {device: list(times) for device, times in fleet.saved.items()}, cluster.named("gateway")
    for disk in late:
        disk.unmount()
    cluster.start_nodes(*gateways)
    time.sleep(3)
    for disk in late:
        disk.mount()
    cluster.start_nodes(*(name for name in cluster.nodes if name not in gateways))
    fleet.switch_on(range(8))
    time.sleep(15)
    for name in gateways:  # The runbook's remedy.
        cluster.end_nodes(SIGTERM, name)
        cluster.start_nodes(name)
        time.sleep(6)
    fleet.collect(25)
    gone, unmarked = lacking(cluster, acked)
    losses = len(cluster.status()["losses"])
    return verdict(
        not gone,
        f"{gone} of {sum(map(len, acked.values()))} acked readings are gone, {unmarked} from pages that are not stale; "
        f"{losses} losses are named",
    )
