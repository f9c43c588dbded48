"""A device is revoked after a backup, and stays on. Then the backup is restored, and the operator repeats nothing.

The device must get no command and no ack. The control takes the backup after the revocation.
"""

from harness import wait_for
from harness.procedures import back_up, restore

from ..case import Stage, Wrong, case, verdict

REVOKED = 3


@case
def restore_revives_revoked_device(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([4])
    backup = back_up(cluster)
    cluster.enrol_rows([f"{REVOKED},,,revoke"])
    wait_for("the revocation", lambda: fleet.commanded() == 3)
    restore(cluster, back_up(cluster) if stage.control else backup)
    acked = len(fleet.saved[REVOKED])
    cluster.order("resume")
    # A device that boots asks for its seat at once.
    fleet.switch_off([REVOKED])
    fleet.switch_on([REVOKED])
    before = len(fleet.saved[0])
    wait_for("the others", lambda: len(fleet.saved[0]) > before + 75 and fleet.commanded() >= 3)
    more = len(fleet.saved[REVOKED]) - acked
    return verdict(not more and fleet.commanded() == 3, f"{fleet.commanded()} devices obey, and {more} acks went to it")
