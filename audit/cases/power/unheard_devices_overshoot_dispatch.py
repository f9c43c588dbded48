"""100 batteries give a dispatch of 100 kW. Then 40 of them lose their uplink for 10 s, and still hear commands.

They go on obeying, so the region must not give much more than was ordered. Control: no link is lost.
"""

import time

from harness import Trace

from ..case import Stage, Wrong, need, timed_case, verdict
from ..steering import mean_given_w


@timed_case
def unheard_devices_overshoot_dispatch(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.settled([50, 50])
    cluster.order("dispatch", "0", "--mw", "0.1", "--for-s", "300")
    time.sleep(6)
    need(abs(mean_given_w(fleet) - 100_000) < 5000, "the dispatch is not met")
    if not stage.control:
        fleet.delay_s = lambda device, port: None if device % 5 < 2 else 0
    trace = Trace(fleet.given_w, 10)
    over_s = trace.seconds_with(lambda watts: watts > 115_000)
    return verdict(
        over_s < 3,
        f"100 kW ordered, up to {max(trace.values) / 1000:.0f} kW given, over 115 kW for {over_s:.1f} of 10 s",
    )
