"""Relief holds 30 batteries at their feeder's limit. Eight go offline, and the others make up for them.

All servers then lose power for 2 s. The feeder must return to its limit. Control: the servers stay on.
"""

import time
from signal import SIGKILL

from harness import wait_for

from ..case import Stage, Wrong, timed_case
from .relieved_feeder import keeps_limit, relieved, take_offline, wait_for_limit


@timed_case
def power_cut_forgets_offline_demand(stage: Stage) -> Wrong | None:
    cluster, fleet = relieved(stage)
    take_offline(fleet, range(8))
    time.sleep(6)
    wait_for_limit(fleet, 5)
    if not stage.control:
        cluster.end_nodes(SIGKILL, *cluster.nodes)
        time.sleep(2)
        cluster.start()
    wait_for("commands", lambda: fleet.commanded() == 22)
    cluster.wait_until_healthy()
    time.sleep(4)
    return keeps_limit(fleet, 10)
