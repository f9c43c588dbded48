"""After a restore, `status` must say that a revocation is undone, also if the manual's way there is `resume --force`.

A device is enrolled, gateway:2 goes down, and another device is revoked. The two other gateways then lose their disks
with the coordinators. `status` says that only gateway:2 has the newest roster, and asks for `resume --force`.
In the control no device is enrolled, so the recovery needs no force.
"""

import time
from signal import SIGKILL

from harness import wait_for, within
from harness.procedures import back_up, restore
from harness.tools import attempt

from ..case import Stage, Wrong, case, verdict
from .steps import doubts_enrolments, remarks, revoke

REVOKED = 3


@case
def forced_resume_hides_undone_revocation(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([8])
    backup = back_up(cluster)
    if not stage.control:
        cluster.enrol_rows(["900000,0,0,enrol"])
    time.sleep(2)
    cluster.end_nodes(SIGKILL, "gateway:2")
    fleet.collect(10)
    revoke(cluster, fleet, REVOKED)
    fleet.collect(10)
    cluster.stop()
    for name in (*cluster.named("coordinator"), "gateway:0", "gateway:1"):
        cluster.wipe(name)
    restore(cluster, backup)
    if not stage.control:
        wait_for("the advice", lambda: "resume --force" in remarks(cluster))
        cluster.order("resume", "--force")
    fleet.collect(10)
    is_marked = within(20, lambda: doubts_enrolments(cluster))
    code, said = attempt(cluster, "enrol", cluster.enrolment(["900001,0,0,enrol"]), seconds=60)
    return verdict(is_marked and "--force" in said, f"an enrolment exits {code}: {said}; {remarks(cluster)}")
