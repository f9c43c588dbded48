"""A device is revoked while one gateway is down. The other two then lose their disks, and a backup is restored.

The device must get no ack and no command, or the status must say that enrolments are undone.
In the control the disks survive.
"""

from signal import SIGKILL

from harness import wait_for
from harness.procedures import back_up, restore

from ..case import Stage, Wrong, case, verdict

REVOKED = 3


@case
def unsaved_revocation_is_undone(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([4])
    backup = back_up(cluster)
    down, *others = cluster.named("gateway")
    cluster.end_nodes(SIGKILL, down)
    cluster.order("enrol", str(cluster.enrolment([f"{REVOKED},,,revoke"])))
    fleet.switch_off([REVOKED])
    fleet.collect(15)
    cluster.stop()
    for name in [] if stage.control else others:
        cluster.wipe(name)
    restore(cluster, backup)
    fleet.collect(10)
    if cluster.status().get("roster_lost"):
        return None
    cluster.order("resume")
    acked, before = len(fleet.saved[REVOKED]), len(fleet.saved[0])
    fleet.switch_on([REVOKED])
    wait_for("the others", lambda: len(fleet.saved[0]) > before + 75 and fleet.commanded() >= 3)
    more = len(fleet.saved[REVOKED]) - acked
    return verdict(not more and fleet.commanded() == 3, f"{fleet.commanded()} devices obey, and {more} acks went to it")
