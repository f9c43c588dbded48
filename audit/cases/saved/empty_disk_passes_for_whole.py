"""The coordinators stop 40 s before the rest.

All start again before any device does: the owner with a new disk, the copy not at all. Pages of those 40 s must be
whole or stale. In the control the coordinators stop with the rest.
"""

import time

from harness import wait_for
from harness.procedures import start_without
from harness.readings import lacking, pair, total

from ..case import Stage, Wrong, case, verdict
from .early_stop import stop_coordinators_first


@case
def empty_disk_passes_for_whole(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([8], drill=True)
    owner, copy = pair(cluster)
    acked = stop_coordinators_first(stage, cluster, fleet)
    fleet.switch_off(range(8))
    cluster.wipe(owner)
    start_without(cluster, copy)
    wait_for("a status", cluster.status)
    time.sleep(5)
    fleet.switch_on(range(8))
    fleet.collect(75)
    gone, unmarked = lacking(cluster, acked)
    status = cluster.status()
    print({key: status[key] for key in ("losses", "no_copy", "one_copy")})
    return verdict(
        not unmarked, f"pages lack {gone} of {total(acked)} acked readings, {unmarked} of them without being stale"
    )
