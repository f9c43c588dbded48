"""The gateways' disks are lost with the coordinators'. After the restore, a new device is enrolled.

The archived readings of a device that the backup lacks must stay that device's. The control keeps the gateways' disks.
"""

import os

from harness import Deployment, Fleet, wait_for
from harness.object_store import ObjectStore
from harness.procedures import back_up, first_minute, power_cut, restore
from harness.readings import Acked, sealed
from harness.tools import attempt

from ..case import Stage, Wrong, case, verdict
from .undone_seats import judge_export, run_first, takes_second


@case
def archived_readings_go_to_new_device(stage: Stage) -> Wrong | None:
    return enrol_after_restore(stage, forced=[])


@case
def forced_enrolment_unguards_the_next(stage: Stage) -> Wrong | None:
    """The same, after a forced enrolment on another feeder and the resume."""
    return enrol_after_restore(stage, forced=["300,1,0,enrol"])


def archived_after_backup(stage: Stage) -> tuple[Deployment, Fleet, ObjectStore, bytes, Acked]:
    """A device is enrolled after a backup, and its readings are archived."""
    store, minute = ObjectStore(), first_minute()
    os.environ |= {"NORDLICHT_ARCHIVE_KEY_ID": "grid", "NORDLICHT_ARCHIVE_SECRET": "made-up"}
    table = f'[archive]\nurl = "{store.url}"\nafter_s = 0\n'
    cluster, fleet = stage.started([4], drill=True, tables=table, minute=minute)
    log = back_up(cluster)
    acked = run_first(cluster, fleet)
    power_cut(cluster, fleet, minute + 22)
    wait_for("the archive", lambda: store.named("readings-") and not sealed(cluster))
    return cluster, fleet, store, log, acked


def enrol_after_restore(stage: Stage, forced: list[str]) -> Wrong | None:
    cluster, fleet, _, log, acked = archived_after_backup(stage)
    cluster.stop()
    for name in [] if stage.control else cluster.named("gateway"):
        cluster.wipe(name)
    restore(cluster, log)
    fleet.collect(25)
    cluster.cli("status", "--wait", "30")
    if forced:
        cluster.order("enrol", str(cluster.enrolment(forced)), "--force")
        cluster.order("resume")
        harmless = cluster.enrolment(["301,1,0,enrol"])
        wait_for("an unforced enrolment", lambda: attempt(cluster, "enrol", harmless, seconds=25).code == 0)
    if not takes_second(cluster):
        return verdict(False, "the new device is refused")
    cluster.order("resume")
    fleet.collect(15)
    return judge_export(cluster, acked)
