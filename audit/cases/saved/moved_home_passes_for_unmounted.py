"""The gateways' homes are renamed, with their disks mounted inside. They must start on those.

In the control, the homes keep their names.
"""

import time
from signal import SIGTERM

from harness.disks import Disk
from harness.readings import lacking, total

from ..case import Stage, Wrong, case, verdict
from .displaced_pair_hides_readings import deployed


@case
def moved_home_passes_for_unmounted(stage: Stage) -> Wrong | None:
    cluster = deployed(stage)
    gateways = cluster.named("gateway")
    for name in gateways:
        Disk(cluster, name)
    fleet = stage.start(cluster, 8)
    acked = fleet.collect(15)
    cluster.end_nodes(SIGTERM, *gateways)
    if not stage.control:
        cluster.dir = cluster.dir.rename(cluster.dir.with_name("moved"))
    cluster.start_nodes(*gateways)
    fleet.collect(40)
    time.sleep(3)
    gone, _ = lacking(cluster, acked)
    return verdict(not gone, f"{gone} of {total(acked)} acked readings are in no page, though the disks are mounted")
