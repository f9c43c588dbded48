"""Three meters of 60 must not start an activation, even if they are the first to return after a blackout.

Relays and controllers restart. The three read 49.5 Hz for a second. Then the other 57 start, and always read 50 Hz.
In the control no meter errs.
"""

import time
from signal import SIGKILL

from harness import Trace

from ..case import Stage, Wrong, timed_case, verdict
from ..market import sell, trading


@timed_case
def first_few_meters_fire_ffr(stage: Stage) -> Wrong | None:
    cluster, fleet = trading(stage, [60])
    sell(cluster, "ffr", 0.09, "49.6,30")
    fleet.switch_off(range(60))
    restarted = cluster.named("relay") + cluster.named("controller")
    cluster.end_nodes(SIGKILL, *restarted)
    cluster.start_nodes(*restarted)
    fleet.switch_on(range(3))
    fleet.collect(40)
    fleet.set_hz(50 if stage.control else 49.5)
    time.sleep(1)
    fleet.set_hz(50)
    fleet.switch_on(range(3, 60))
    given = Trace(fleet.given_w, 20)
    seconds = given.seconds_with(lambda watts: watts > 20_000)
    return verdict(
        seconds < 2,
        f"at 50 Hz, the region gave up to {max(given.values) / 1e3:.0f} kW, and over 20 kW for {seconds:.0f} of 20 s",
    )
