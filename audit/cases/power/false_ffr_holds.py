"""A device whose own meter never left 50 Hz must not give FFR for a whole hold.

24 of 40 meters read 49.5 Hz for a second, which fires FFR. The other 16 are watched. In the control no meter errs.
"""

import time

from harness import Trace

from ..case import Stage, Wrong, timed_case, verdict
from ..market import sell, trading


@timed_case
def false_ffr_holds(stage: Stage) -> Wrong | None:
    cluster, fleet = trading(stage)
    sell(cluster, "ffr", 0.06, "49.6,30")
    time.sleep(1)

    def honest_w() -> float:
        return -sum(fleet.appliances[id].true_w for id in range(24, 40))

    fleet.set_hz(50 if stage.control else 49.5, range(24))
    time.sleep(1)
    during = honest_w()
    fleet.set_hz(50)
    after = Trace(honest_w, 38)
    seconds = after.seconds_with(lambda watts: watts > 2000)
    return verdict(
        seconds < 2,
        f"16 devices that always read 50 Hz gave {during / 1e3:.0f} kW during the error, "
        f"then up to {max(after.values) / 1e3:.0f} kW, for {seconds:.1f} s",
    )
