"""A restore must heed the aggregators' memos, however long after the other nodes the aggregators start.

Both gateways get new disks after the backup, mounted over their old folders, and a device is revoked. At the restore
the aggregators start 12 s late, and the disks are mounted later still. In the control the aggregators are on time.
"""

import time

from harness import wait_for, within
from harness.procedures import back_up, put_back, start_without
from harness.readings import lacking, total

from ..case import Stage, Wrong, case, verdict
from .steps import are_acked, move_gateways_to_disks, remarks, revoke

REVOKED = 3


@case
def early_coordinators_ignore_memos(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([4], sites={"gateway": (0, 1)})
    backup, disks = back_up(cluster), move_gateways_to_disks(cluster)
    revoke(cluster, fleet, REVOKED)
    acked = fleet.collect(50)
    cluster.stop()
    time.sleep(3)
    for disk in disks:
        disk.unmount()
    put_back(cluster, backup)
    before = len(fleet.saved[REVOKED])
    fleet.switch_on([REVOKED])
    start_without(cluster, *([] if stage.control else cluster.named("aggregator")))
    time.sleep(12)
    start_without(cluster, *cluster.running)
    wait_for("the restore", lambda: cluster.status()["restored_to"])
    time.sleep(5)
    revoked_acks = len(fleet.saved[REVOKED]) - before
    fleet.switch_off([REVOKED])
    for disk in disks:
        disk.mount()
    is_acked = are_acked(fleet, 60)
    within(30, lambda: not lacking(cluster, acked)[0])
    gone = lacking(cluster, acked)[0]
    evidence = (
        f"the revoked device got {revoked_acks} acks; with both disks mounted, acks come: {is_acked}, and "
        f"{gone} of {total(acked)} acked readings are in no page; {remarks(cluster)}"
    )
    return verdict(not revoked_acks and not gone and is_acked, evidence)
