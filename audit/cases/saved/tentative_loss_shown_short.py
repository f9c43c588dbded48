"""The coordinators stop 30 s before the rest. All start again, both of the feeder's gateways with new disks.

No device is on yet. The loss in the status must name every reading that is gone. In the control the coordinators stop
with the rest.
"""

import time
from signal import SIGTERM

from harness import wait_for
from harness.readings import pair, total

from ..case import Stage, Wrong, case, verdict


@case
def tentative_loss_shown_short(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([4], drill=True)
    holders = pair(cluster)
    fleet.collect(15)
    if not stage.control:
        cluster.end_nodes(SIGTERM, *cluster.named("coordinator"))
    acked = fleet.collect(150)
    cluster.stop()
    fleet.switch_off(range(4))
    for name in holders:
        cluster.wipe(name)
    cluster.start()
    wait_for("a loss", lambda: cluster.status()["losses"])
    time.sleep(5)
    ranges = [range(*it) for loss in cluster.status()["losses"] for it in loss["ranges"]]
    named = sum(any(at in it for it in ranges) for times in acked.values() for at in times)
    return verdict(named == total(acked), f"{total(acked)} acked readings are gone, and the losses name {named}")
