"""50 batteries would draw 75 kW, and are relieved to a limit of 25 kW. 35 lose their uplink, and still hear commands.

No order may take the feeder past its limit, in either direction. Control: they lose both directions of their links.
"""

import time

from harness import Trace

from ..case import Stage, Wrong, need, timed_case, verdict
from ..steering import batteries


@timed_case
def unheard_relief_overloads_other_way(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.settled([50, 50], appliances=batteries(50, 1500) + batteries(50))
    cluster.order("feeder-limit", "0", "--watts", "25000")
    time.sleep(6)
    need(20_000 < fleet.load_w() < 25_000, "the feeder is not at its limit")
    fleet.deaf = set(range(35)) if stage.control else set()
    fleet.delay_s = lambda device, port: None if device < 35 else 0
    trace = Trace(fleet.load_w, 30)
    over_s = trace.seconds_with(lambda watts: watts < -25_000)
    return verdict(
        over_s < 0.5,
        f"the limit is 25 kW each way; the load goes to {min(trace.values) / 1000:.1f} kW, "
        f"and feeds in too much for {over_s:.1f} of 30 s",
    )
