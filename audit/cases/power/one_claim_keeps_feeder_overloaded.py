"""20 homes draw 40 kW on a feeder of 30 kW, and 19 sound batteries could shed 57 kW.

The 20th states its 2 kW of headroom in mW. The overload must end all the same.
"""

import time

from harness import Trace

from ..case import Stage, Wrong, timed_case, verdict
from ..steering import Overstating, batteries


@timed_case
def one_claim_keeps_feeder_overloaded(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([20], appliances=batteries(19, 2_000))
    fleet.appliances[19] = Overstating(2_000, in_watts=stage.control)
    fleet.switch_on([19])
    time.sleep(5)
    cluster.order("feeder-limit", "0", "--watts", "30000")
    load = Trace(lambda: sum(it.true_w for it in fleet.appliances.values()), 60)
    over_s = load.seconds_with(lambda watts: watts > 1.05 * 30_000)
    at_10_s = next(watts for at, watts in zip(load.times, load.values, strict=False) if at >= 10)
    return verdict(
        over_s < 5,
        f"the feeder of 30 kW was over 105% for {over_s:.1f} of 60 s; "
        f"it drew {at_10_s / 1000:.1f} kW after 10 s, and {load.values[-1] / 1000:.1f} kW at the end",
    )
