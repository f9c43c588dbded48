"""A site of 8 kW has reached only relays, and was offline. It comes back, and its gateway hears it too.

A setpoint must then hold its feeder at the limit of 20 kW again. Control: it just comes back as it was.
"""

import statistics
import time
from signal import SIGTERM

from harness import Fleet, Trace

from ..case import Stage, Wrong, timed_case, verdict
from ..steering import LIMIT_W
from .move_hides_unseen_load import SITE, lose_unseen_site, pushed_feeder


def has_its_room_back(fleet: Fleet) -> Wrong | None:
    fleet.delay_s = lambda device, port: 0
    fleet.switch_on([SITE])
    time.sleep(8)
    share = statistics.median(Trace(fleet.load_w, 4).values) / LIMIT_W
    return verdict(share > 0.9, f"10 s after the site's return, the feeder is held to {share:.0%} of its limit")


@timed_case
def returned_site_counts_twice(stage: Stage) -> Wrong | None:
    """The relays have restarted in turn meanwhile."""
    cluster, fleet = pushed_feeder(stage)
    lose_unseen_site(cluster, fleet)
    for relay in [] if stage.control else cluster.named("relay"):
        cluster.end_nodes(SIGTERM, relay)
        cluster.start_nodes(relay)
        time.sleep(4)
    return has_its_room_back(fleet)


@timed_case
def returned_site_keeps_old_demand(stage: Stage) -> Wrong | None:
    """It now draws 500 W."""
    cluster, fleet = pushed_feeder(stage)
    lose_unseen_site(cluster, fleet)
    if not stage.control:
        fleet.appliances[SITE].baseline_w = 500
    return has_its_room_back(fleet)
