"""A device is revoked while one gateway is down. The other two then lose their disks, and a backup is restored.

The device must get no ack and no command, or the status must say that enrolments are undone.
In the control the disks survive.
"""

import time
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


@case
def forced_revocation_passes_for_saved(stage: Stage) -> Wrong | None:
    """It is forced while every gateway is down. The reply and the restore must both say that it is not kept."""
    cluster, fleet = stage.started([4])
    backup = back_up(cluster)
    fleet.collect(60)
    cluster.end_nodes(SIGKILL, *([] if stage.control else cluster.named("gateway")))
    said = cluster.cli("enrol", "--force", str(cluster.enrolment([f"{REVOKED},,,revoke"])))
    fleet.switch_off([REVOKED])
    # Aggregators save a memo within half a second.
    time.sleep(0 if stage.control else 2)
    restore(cluster, backup)
    fleet.collect(10)
    marks = "NOT YET SAVED" in said, bool(cluster.status().get("roster_lost"))
    return verdict(marks == (not stage.control,) * 2, f"the reply says {said!r}, and `roster_lost` is {marks[1]}")
