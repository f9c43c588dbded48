"""A restore in the middle of the upgrade from 0.5.1 must not shut out the nodes that still run 0.5.1.

The coordinators have been rolled, as the changelog's order has it, and a backup is taken. All servers then crash, and
the backup is restored. Every node starts with the release that it had. In the control the coordinators keep their logs.
"""

import time

from harness.procedures import back_up, put_back
from harness.tools import attempt

from ..case import Stage, Wrong, case_by_name, verdict
from ..restores.steps import are_acked
from .steps import begin_upgrade, start_mixed, started_on_old_release, upgrade


@case_by_name(cores=2)
def restore_in_roll_shuts_out_old_nodes(stage: Stage) -> Wrong | None:
    cluster, fleet = started_on_old_release(stage, [4, 4, 4])
    coordinators = cluster.named("coordinator")
    begin_upgrade(stage, cluster)
    upgrade(cluster, *coordinators)
    cluster.cli("status", "--wait", "90")
    backup = back_up(cluster)
    cluster.stop()
    time.sleep(3)
    if not stage.control:
        put_back(cluster, backup)
    start_mixed(cluster, coordinators)
    is_acked, resumed = are_acked(fleet, 60), attempt(cluster, "resume", seconds=60)
    return verdict(is_acked and resumed.code == 0, f"acks return: {is_acked}; `resume` gets {resumed}")
