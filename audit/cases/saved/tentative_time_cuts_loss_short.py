"""The coordinators stop 40 s before the rest.

All start again before any device does, both of the feeder's gateways with new disks. A loss must name every reading
that is gone. In the control the coordinators stop with the rest.
"""

import time

from harness import wait_for
from harness.readings import lacking, pair

from ..case import Stage, Wrong, case, verdict
from .early_stop import stop_coordinators_first


@case
def tentative_time_cuts_loss_short(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([8], drill=True)
    holders = pair(cluster)
    acked = stop_coordinators_first(stage, cluster, fleet)
    fleet.switch_off(range(8))
    for name in holders:
        cluster.wipe(name)
    cluster.start()
    wait_for("a status", cluster.status)
    time.sleep(5)
    fleet.switch_on(range(8))
    fleet.collect(75)
    (gone, unmarked), losses = lacking(cluster, acked), cluster.status()["losses"]
    ranges = [range(*it) for loss in losses for it in loss["ranges"]]
    named = sum(any(at in it for it in ranges) for times in acked.values() for at in times)
    return verdict(
        named >= gone and not unmarked,
        f"{gone} acked readings are gone, {unmarked} from pages that are not stale; the losses name {named}",
    )
