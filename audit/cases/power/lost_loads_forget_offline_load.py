"""A site that draws 12 kW goes offline, on a feeder of 20 kW that a setpoint holds at its limit.

Both aggregators then die, so no loads come. The limit must go on allowing for the site. The control kills none.
"""

from signal import SIGKILL

from ..case import Stage, Wrong, timed_case
from .offline_site import keeps_limit, site_offline_for


@timed_case
def lost_loads_forget_offline_load(stage: Stage) -> Wrong | None:
    cluster, fleet = site_offline_for(stage, 30)
    if not stage.control:
        cluster.end_nodes(SIGKILL, *cluster.named("aggregator"))
    return keeps_limit(fleet, 45)
