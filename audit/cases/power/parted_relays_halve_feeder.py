"""A setpoint holds a feeder at its limit, and its two relays stop hearing each other.

The feeder must go on giving what its limit allows. The control cuts nothing.
"""

import statistics
import time

from harness import Trace
from harness.network import cut

from ..case import Stage, Wrong, timed_case, verdict
from ..limits import LIMIT_W, pushed_to_limit
from ..steering import batteries


@timed_case
def parted_relays_halve_feeder(stage: Stage) -> Wrong | None:
    cluster, fleet = pushed_to_limit(stage, [20], batteries(20))
    if not stage.control:
        cut(cluster, ["relay:0"], ["relay:1"])
    time.sleep(25)
    share = statistics.median(Trace(fleet.load_w, 10).values) / LIMIT_W
    return verdict(0.8 < share < 1.02, f"from 25 to 35 s later, the feeder is held at {share:.0%} of its limit")
