"""100 batteries give a dispatch of 100 kW. 40 have uplinks of 200 ms, and are acked and obey. Both aggregators die.

The region must go on giving about 100 kW. Control: those uplinks take 40 ms.
"""

import time
from signal import SIGKILL

from harness import Trace

from ..case import Stage, Wrong, need, timed_case, verdict
from ..steering import mean_given_w


@timed_case
def late_voters_overshoot_dispatch(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.settled([50, 50])
    cluster.order("dispatch", "0", "--mw", "0.1", "--for-s", "300")
    fleet.delay_s = lambda device, port: (0.04 if stage.control else 0.2) * (device % 5 < 2)
    time.sleep(8)
    need(abs(mean_given_w(fleet) - 100_000) < 5000 and all(fleet.orders()), "the dispatch is not met")
    cluster.end_nodes(SIGKILL, *cluster.named("aggregator"))
    trace = Trace(fleet.given_w, 25)
    over_s = trace.seconds_with(lambda watts: watts > 115_000)
    return verdict(
        over_s < 3,
        f"100 kW ordered, up to {max(trace.values) / 1000:.0f} kW given, over 115 kW for {over_s:.1f} of 25 s",
    )
