"""A backup is restored that lacks a device whose readings are archived. Later the cluster is rebuilt.

Those readings must stay that device's when a new one is enrolled. The control has no restore.
"""

from harness import wait_for
from harness.procedures import restore

from ..case import Stage, Wrong, case, verdict
from .archived_readings_go_to_new_device import archived_after_backup
from .undone_seats import judge_export, takes_second


@case
def rebuild_frees_undone_seat(stage: Stage) -> Wrong | None:
    cluster, fleet, store, log, acked = archived_after_backup(stage)
    if not stage.control:
        rosters = store.named("roster-")
        restore(cluster, log)
        fleet.collect(25)
        cluster.order("resume")
        wait_for("the restored roster", lambda: store.named("roster-") != rosters)
        fleet.collect(25)
    cluster.stop()
    for name in cluster.nodes:
        cluster.wipe(name, unasked=True)
    cluster.cli("rebuild")
    cluster.start()
    fleet.switch_on(range(4))
    fleet.collect(25)
    cluster.order("resume")
    if not takes_second(cluster):
        return verdict(False, "the new device is refused")
    fleet.collect(15)
    return judge_export(cluster, acked)
