"""Devices that have refuted a false FFR must still give the FCR-N that their own meters call for.

24 of 40 meters read 49.5 Hz for a second, which fires FFR. Then the grid truly sinks to 49.85 Hz, and the other 16 are
watched. In the control no meter errs.
"""

import time

from harness import Trace

from ..case import Stage, Wrong, timed_case, verdict
from ..market import sell, trading


@timed_case
def refuted_hold_drops_fcr(stage: Stage) -> Wrong | None:
    cluster, fleet = trading(stage)
    sell(cluster, "ffr", 0.01, "49.6,30")
    sell(cluster, "fcr_n", 0.06)
    time.sleep(1)
    fleet.set_hz(50 if stage.control else 49.5, range(24))
    time.sleep(1)
    fleet.set_hz(49.85)
    time.sleep(1)
    given = Trace(lambda: -sum(fleet.appliances[id].true_w for id in range(24, 40)), 20)
    short_s = given.seconds_with(lambda watts: watts < 20_000)
    return verdict(
        short_s < 2,
        f"at 49.85 Hz, 16 devices that owe 24 kW of FCR-N were short for {short_s:.0f} of 20 s, and give "
        f"{given.values[-1] / 1e3:.0f} kW; the region has sold 60 kW of it, and gives {fleet.given_w() / 1e3:.0f} kW",
    )
