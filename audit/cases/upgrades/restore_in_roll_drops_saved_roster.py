"""A restore near the end of the upgrade from 0.5.1 must keep the enrolments that two upgraded gateways have saved.

Only one gateway still runs 0.5.1. A device is enrolled and another revoked, all servers crash, and the backup from
before the upgrade is restored. Every other disk is sound. The old gateway is the first to start.
In the control it starts after the restore.
"""

import time

from harness import wait_for
from harness.procedures import back_up, put_back

from ..case import Stage, Wrong, case_by_name, verdict
from ..restores.steps import are_acked, is_revoked, remarks, revoke
from .steps import begin_upgrade, in_order, old_release, started_on_old_release, upgrade

NEW, REVOKED = 100, 3


@case_by_name(cores=2)
def restore_in_roll_drops_saved_roster(stage: Stage) -> Wrong | None:
    cluster, fleet = started_on_old_release(stage, [4, 4, 4])
    backup = back_up(cluster)
    begin_upgrade(stage, cluster)
    *upgraded, old = in_order(cluster)
    upgrade(cluster, *upgraded)
    cluster.enrol_rows([f"{NEW},0,0,enrol"])
    fleet.switch_on([NEW])
    revoke(cluster, fleet, REVOKED)
    fleet.collect(25)

    cluster.stop()
    time.sleep(3)
    put_back(cluster, backup)
    if stage.control:
        cluster.start_nodes(*upgraded)
        wait_for("the restore", lambda: cluster.status()["restored_to"])
    cluster.binary = old_release()
    cluster.start_nodes(old)
    cluster.binary = stage.binary
    cluster.start_nodes(*(name for name in upgraded if name not in cluster.running))
    wait_for("the restore", lambda: cluster.status()["restored_to"])

    are_acked(fleet, 30)
    acked, holds = fleet.acked_within(5), is_revoked(cluster, REVOKED)
    evidence = f"{acked} of {len(fleet.devices)} devices get acks; the revocation holds: {holds}; {remarks(cluster)}"
    return verdict(acked == len(fleet.devices) and holds, evidence)
