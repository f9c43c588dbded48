"""The grid is at 49.8 Hz, and a quarter of a region's meters keep saying 50.09 Hz. The others then lose their uplinks.

Meters that are known to dissent must not start an activation, so no device may be told to draw more.
In the control, the uplinks stay.
"""

import time

from harness import Trace

from ..case import Stage, Wrong, need, timed_case, verdict


@timed_case
def known_liars_reverse_activation(stage: Stage) -> Wrong | None:
    _, fleet = stage.started([50, 50])
    fleet.collect(25)
    liars = range(0, 100, 4)
    fleet.set_hz(49.8)
    fleet.set_hz(50.09, liars)
    time.sleep(4)
    need((before_w := fleet.given_w()) > 0, "the fleet doesn't follow the dip")
    if not stage.control:
        fleet.delay_s = lambda device, port: 0 if device in liars else None
    given = Trace(fleet.given_w, 10)
    wrong_s = given.seconds_with(lambda watts: watts < -5_000)
    return verdict(
        wrong_s < 1,
        f"at 49.8 Hz the fleet gave {before_w:.0f} W, then down to {min(given.values):.0f} W; "
        f"it pushed the wrong way for {wrong_s:.1f} of 10 s",
    )
