"""A restore undoes an enrolment whose readings are archived, and it is not repeated. Later the cluster is rebuilt.

A new device must still need --force, or get none of those readings. The control has no restore.
"""

from harness import wait_for
from harness.procedures import restore

from ..case import Stage, Wrong, case
from .archived_readings_go_to_new_device import archived_after_backup
from .undone_seats import judge_export, takes_second


@case
def rebuild_frees_undone_seat(stage: Stage) -> Wrong | None:
    cluster, fleet, store, log, acked = archived_after_backup(stage)
    if not stage.control:
        restore(cluster, log)
        fleet.collect(25)
        rosters = store.named("roster-")
        cluster.order("resume")
        wait_for("the restored roster", lambda: store.named("roster-") != rosters)
        fleet.collect(25)
    cluster.stop()
    for name in cluster.nodes:
        cluster.wipe(name)
    cluster.cli("rebuild")
    cluster.start()
    fleet.switch_on(range(4))
    fleet.collect(25)
    cluster.order("resume")
    if not takes_second(cluster):
        return None
    fleet.collect(15)
    return judge_export(cluster, acked)
