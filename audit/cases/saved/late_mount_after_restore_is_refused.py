"""Both gateways get new disks after a backup, and a device is enrolled. The disks are not mounted at the restore.

Once they are, the device must have its readings again. In the control they are mounted in time.
"""

from signal import SIGTERM

from harness import within
from harness.disks import Disk
from harness.procedures import back_up, restore
from harness.readings import lacking

from ..case import Stage, Wrong, case, verdict
from ..tools.undone_seats import run_first


@case
def late_mount_after_restore_is_refused(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([4], sites={"gateway": (0, 1)})
    backup, disks = back_up(cluster), []
    for name in cluster.named("gateway"):
        cluster.end_nodes(SIGTERM, name)
        disks.append(Disk(cluster, name, leaves_copy=True))
        cluster.start_nodes(name)
        cluster.wait_until_healthy()
        cluster.cli("status", "--wait", "60")
    acked, late = run_first(cluster, fleet), [] if stage.control else disks
    cluster.stop()
    for disk in late:
        disk.unmount()
    if stage.control:
        cluster.use_disk(*cluster.named("gateway"))
    restore(cluster, backup)
    fleet.collect(10)
    for disk in late:
        disk.mount()
    within(30, lambda: cluster.status().get("foreign_rosters") or not lacking(cluster, acked)[0])
    if refused := cluster.status().get("foreign_rosters"):
        return verdict(False, f"{refused} are refused, and {fleet.acked_within(2)} devices get acks")
    return verdict(not lacking(cluster, acked)[0], "acked readings are in no page")
