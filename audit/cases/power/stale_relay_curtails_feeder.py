"""One relay's TCP links to the coordinators fail. 30 of a feeder's 40 homes are then moved to another.

The 10 that stay are at 75% of their default limit, so they may not stay curtailed. The control has no fault.
"""

import statistics
import time

from harness import Appliance, Trace
from harness.network import cut

from ..case import Stage, Wrong, timed_case, verdict


@timed_case
def stale_relay_curtails_feeder(stage: Stage) -> Wrong | None:
    homes = [Appliance(3_000) for _ in range(80)]
    cluster, fleet = stage.started([40, 40], appliances=homes)
    fleet.collect(30)
    if not stage.control:
        cut(cluster, ["relay:1"], cluster.named("coordinator"), "ip protocol tcp")
    time.sleep(5)
    cluster.enrol_rows(f"{it},1,,move" for it in range(10, 40))
    time.sleep(70)
    load_w = statistics.median(Trace(lambda: sum(it.true_w for it in homes[:10]), 10).values)
    return verdict(
        load_w > 28_500,
        f"70 s later, the 10 homes that stayed want 30000 W of a limit of 40000, and get {load_w:.0f} W",
    )
