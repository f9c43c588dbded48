"""The lease holder's TCP links to the coordinators fail, while its UDP gets through. 20 homes are then moved.

Their new feeder is at 75% of its default limit, so no home may stay curtailed. The control has no fault.
"""

import statistics
import time

from harness import Appliance, Trace
from harness.network import cut

from ..case import Stage, Wrong, timed_case, verdict


@timed_case
def stale_holder_curtails_feeder(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([20, 40], appliances=[Appliance(3_000) for _ in range(60)])
    fleet.collect(30)
    holder = f"controller:{cluster.get('/v1/regions/0')['controller']}"
    if not stage.control:
        cut(cluster, [holder], cluster.named("coordinator"), "ip protocol tcp")
    cluster.enrol_rows(f"{it},0,,move" for it in range(20, 40))
    time.sleep(15)
    load_w = statistics.median(Trace(fleet.load_w, 20).values)
    return verdict(
        load_w > 118_000, f"from 15 s on, homes that want 120000 W, of a limit of 160000, get {load_w:.0f} W"
    )
