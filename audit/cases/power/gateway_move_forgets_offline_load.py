"""A site that draws 12 kW goes offline, on a feeder of 20 kW that a setpoint holds at its limit.

The feeder's gateway is then restarted in order. The limit must go on allowing for the site. The control has no restart.
"""

from signal import SIGTERM

from ..case import Stage, Wrong, timed_case
from ..steering import owner
from .offline_site import keeps_limit, site_offline_for


@timed_case
def gateway_move_forgets_offline_load(stage: Stage) -> Wrong | None:
    cluster, fleet = site_offline_for(stage, 62)  # Its ticket ends.
    if not stage.control:
        cluster.end_nodes(SIGTERM, gateway := owner(cluster, fleet, 0))
        cluster.start_nodes(gateway)
    return keeps_limit(fleet, 25)
