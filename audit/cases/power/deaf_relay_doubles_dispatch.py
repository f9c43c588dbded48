"""100 batteries on sound links give a dispatch of 100 kW.

One relay loses its side towards the devices. Both aggregators die. The region must go on giving about 100 kW. Control:
that relay dies instead.
"""

import time
from signal import SIGKILL

from ..case import Stage, Wrong, need, timed_case
from ..steering import mean_given_w, overshoot_without_aggregators


@timed_case
def deaf_relay_doubles_dispatch(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.settled([50, 50])
    cluster.order("dispatch", "0", "--mw", "0.1", "--for-s", "300")
    time.sleep(8)
    if stage.control:
        cluster.end_nodes(SIGKILL, "relay:1")
    fleet.muted = {cluster.port("relay:1")}
    fleet.delay_s = lambda device, port: None if port in fleet.muted else 0
    time.sleep(5)
    need(abs(mean_given_w(fleet) - 100_000) < 5000, "the dispatch is not met")
    return overshoot_without_aggregators(cluster, fleet, 70)
