"""Both gateways get new disks after a backup, and a device is enrolled. The disks are not mounted at the restore."""

from signal import SIGTERM

from harness import Deployment, Fleet, within
from harness.disks import Disk
from harness.procedures import back_up, restore
from harness.readings import Acked, lacking

from ..case import Stage, Wrong, case, verdict
from ..tools.undone_seats import run_first


@case
def late_mount_after_restore_is_refused(stage: Stage) -> Wrong | None:
    """Nothing may be acked until they are, and then the device must have its readings. The control mounts in time."""
    cluster, fleet, backup, disks, acked = on_new_disks(stage)
    for disk in [] if stage.control else disks:
        disk.unmount()
    restore(cluster, backup)
    if not stage.control:
        if not within(20, lambda: cluster.cli("status").count("runs on another data folder") == 2):
            return verdict(False, "the gateways don't wait for their disks")
        if early := fleet.acked_within(2):
            return verdict(False, f"{early} devices get acks on the old folders")
        for disk in disks:
            disk.mount()
    fleet.collect(10)
    within(30, lambda: not lacking(cluster, acked)[0])
    status = cluster.status()
    marks = [it for it in ("foreign_rosters", "roster_lost", "losses") if status.get(it)]
    return verdict(not marks and not lacking(cluster, acked)[0], f"{marks} are set, or acked readings are in no page")


@case
def second_restore_shows_short_windows(stage: Stage) -> Wrong | None:
    """The operator chooses the old folders, and later repeats the restore on the disks.

    The readings in between must at once be in a named loss. The control has both restores on the disks.
    """
    cluster, fleet, backup, disks, _ = on_new_disks(stage)
    for disk in [] if stage.control else disks:
        disk.unmount()
    cluster.use_disk(*cluster.named("gateway"))
    restore(cluster, backup)
    fleet.collect(10)
    between = fleet.collect(25)
    cluster.stop()
    for disk in [] if stage.control else disks:
        disk.mount()
    cluster.use_disk(*cluster.named("gateway"))
    restore(cluster, backup)
    fleet.collect(10)
    if stage.control:
        return verdict(within(30, lambda: not lacking(cluster, between)[0]), "acked readings are in no page")
    times, losses = [time for own in between.values() for time in own], cluster.status()["losses"]
    unnamed = sum(not any(it["from"] <= time < it["until"] for it in losses) for time in times)
    return verdict(not unnamed, f"{unnamed} of {len(times)} readings that were acked in between are in no loss")


def on_new_disks(stage: Stage) -> tuple[Deployment, Fleet, bytes, list[Disk], Acked]:
    """The cluster is stopped afterwards."""
    cluster, fleet = stage.started([4], sites={"gateway": (0, 1)})
    backup, disks = back_up(cluster), []
    for name in cluster.named("gateway"):
        cluster.end_nodes(SIGTERM, name)
        disks.append(Disk(cluster, name, leaves_copy=True))
        cluster.start_nodes(name)
        cluster.wait_until_healthy()
        cluster.cli("status", "--wait", "60")
    acked = run_first(cluster, fleet)
    cluster.stop()
    return cluster, fleet, backup, disks, acked
