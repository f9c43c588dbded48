"""An aggregator's memo of an undone revocation must be heeded, also if it comes while the roster is being recovered.

A revocation is forced while every gateway is down. At the restore the coordinators start first, the aggregators 8 s
later, and the rest 3 s after those. `status` must say that enrolments are undone. In the control the aggregators
don't wait.
"""

import time
from signal import SIGKILL

from harness import within
from harness.procedures import back_up, put_back, start_without

from ..case import Stage, Wrong, case, verdict
from .steps import doubts_enrolments, is_revoked, remarks

REVOKED = 3


@case
def early_coordinators_hide_undone_revocation(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([4])
    backup = back_up(cluster)
    fleet.collect(60)
    cluster.end_nodes(SIGKILL, *cluster.named("gateway"))
    cluster.enrol_rows([f"{REVOKED},,,revoke"])
    fleet.switch_off([REVOKED])
    time.sleep(3)
    cluster.stop()
    time.sleep(3)
    put_back(cluster, backup)
    cluster.start_nodes(*cluster.named("coordinator"))
    time.sleep(0 if stage.control else 8)
    cluster.start_nodes(*cluster.named("aggregator"))
    time.sleep(3)
    start_without(cluster, *cluster.running)
    fleet.collect(10)
    is_right = within(20, lambda: doubts_enrolments(cluster) or is_revoked(cluster, REVOKED))
    return verdict(is_right, f"the revocation holds: {is_revoked(cluster, REVOKED)}; {remarks(cluster)}")
