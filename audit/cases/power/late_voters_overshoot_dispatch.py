"""100 batteries give a dispatch of 100 kW. 40 have uplinks of 200 ms, and are acked and obey. Both aggregators die.

The region must go on giving about 100 kW. Control: those uplinks take 40 ms.
"""

import time

from ..case import Stage, Wrong, need, timed_case
from ..steering import mean_given_w, overshoot_without_aggregators


@timed_case
def late_voters_overshoot_dispatch(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.settled([50, 50])
    cluster.order("dispatch", "0", "--mw", "0.1", "--for-s", "300")
    fleet.delay_s = lambda device, port: (0.04 if stage.control else 0.2) * (device % 5 < 2)
    time.sleep(8)
    need(abs(mean_given_w(fleet) - 100_000) < 5000 and all(fleet.orders()), "the dispatch is not met")
    return overshoot_without_aggregators(cluster, fleet, 25)
