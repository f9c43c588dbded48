"""A late disk must hide no reading in the middle of the upgrade from 0.5.1 either.

Two gateways of three have been upgraded. After a power cut their disks are mounted 15 s late. Some seconds later the
power fails again, and they start on their disks. In the control the third gateway has been upgraded too.
"""

import time

from harness import Deployment, within
from harness.disks import Disk
from harness.readings import lacking, total

from ..case import Stage, Wrong, case_by_name, verdict
from ..restores.steps import remarks
from .steps import begin_upgrade, in_order, old_release, start_mixed, upgrade


@case_by_name(cores=2)
def late_mount_in_roll_loses_readings(stage: Stage) -> Wrong | None:
    cluster = Deployment.init(old_release(), stage.folder, [2] * 6)
    disks = [Disk(cluster, name) for name in ("gateway:0", "gateway:1")]
    fleet, nodes = stage.start(cluster, 12), in_order(cluster)
    upgraded = nodes if stage.control else nodes[:-1]
    begin_upgrade(stage, cluster)
    upgrade(cluster, *upgraded)
    cluster.cli("status", "--wait", "90")
    cluster.stop()
    time.sleep(2)
    for disk in disks:
        disk.unmount()
    start_mixed(cluster, upgraded)
    time.sleep(15)
    for disk in disks:
        disk.mount()
    time.sleep(10)
    cluster.stop()
    time.sleep(2)
    start_mixed(cluster, upgraded)
    fleet.collect(10)
    upgrade(cluster, *nodes[len(upgraded) :])
    acked = {id: list(times) for id, times in fleet.saved.items()}
    within(20, lambda: not lacking(cluster, acked)[0])
    gone = lacking(cluster, acked)[0]
    return verdict(not gone, f"{gone} of {total(acked)} acked readings are in no page; {remarks(cluster)}")
