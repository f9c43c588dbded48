"""FFR that has let go must not fire again until the frequency has been 50 mHz over its trigger.

The frequency stays at 49.55 Hz. After the hold, the region is disarmed and armed. The control leaves that out.
"""

import time

from harness import Trace

from ..case import Stage, Wrong, need, timed_case, verdict
from ..market import order, sell, trading


@timed_case
def ffr_fires_twice(stage: Stage) -> Wrong | None:
    cluster, fleet = trading(stage)
    sell(cluster, "ffr", 0.06, "49.6,5")
    time.sleep(1)
    fleet.set_hz(49.55)
    first = Trace(fleet.given_w, 13)
    need(max(first.values) > 55_000 and first.values[-1] < 1000, "FFR did not fire and let go")
    if not stage.control:
        order(cluster, "disarm", 0)
        order(cluster, "arm", 0)
    second = Trace(fleet.given_w, 12)
    return verdict(
        max(second.values) < 5000,
        f"with the frequency still at 49.55 Hz, spent FFR gave {max(second.values) / 1e3:.0f} kW, "
        f"for {second.seconds_with(lambda it: it > 5000):.1f} s",
    )
