"""A restore undoes an enrolment whose readings are archived, and it is not repeated. Later the cluster is rebuilt.

A new device must still need --force, or get none of those readings. The control has no restore.
"""

import os

from harness import wait_for
from harness.object_store import ObjectStore
from harness.procedures import back_up, first_minute, power_cut, restore
from harness.readings import sealed

from ..case import Stage, Wrong, case
from .undone_seats import judge_export, run_first, takes_second


@case
def rebuild_frees_undone_seat(stage: Stage) -> Wrong | None:
    store, minute = ObjectStore(), first_minute()
    os.environ |= {"NORDLICHT_ARCHIVE_KEY_ID": "grid", "NORDLICHT_ARCHIVE_SECRET": "made-up"}
    table = f'[archive]\nurl = "{store.url}"\nafter_s = 0\n'
    cluster, fleet = stage.started([4], drill=True, tables=table, minute=minute)
    log = back_up(cluster)
    acked = run_first(cluster, fleet)
    power_cut(cluster, fleet, minute + 22)
    wait_for("the archive", lambda: store.named("readings-") and not sealed(cluster))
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
