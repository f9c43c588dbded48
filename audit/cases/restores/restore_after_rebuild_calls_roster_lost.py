"""A restore with every gateway's disk must not ask for enrolments again, even if the cluster was once rebuilt.

In the control the cluster has not been rebuilt.
"""

import time

from harness import within
from harness.object_store import ObjectStore
from harness.procedures import back_up, power_cut, restore

from ..case import Stage, Wrong, need, timed_case, verdict
from ..tools.archived import start_archiving, wait_until_archived
from .steps import remarks


@timed_case
def restore_after_rebuild_calls_roster_lost(stage: Stage) -> Wrong | None:
    store = ObjectStore()
    cluster, fleet = start_archiving(stage, store, range(4))
    power_cut(cluster, fleet, 0)
    wait_until_archived(cluster, store)
    if not stage.control:
        cluster.stop()
        for name in cluster.nodes:
            cluster.wipe(name, unasked=True)
        cluster.cli("rebuild")
        cluster.start()
        fleet.collect(10)
        cluster.order("resume")
    backup = back_up(cluster)
    cluster.enrol([1], 1, 0, "move")
    time.sleep(12)
    restore(cluster, backup)
    fleet.collect(10)
    need(cluster.get("/v1/devices/1")["feeder"] == 1, "the move was undone")
    is_right = within(15, lambda: not cluster.status()["roster_lost"])
    return verdict(is_right, f"the move since the backup holds; {remarks(cluster)}")
