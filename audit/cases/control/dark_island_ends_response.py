"""The grid sinks to 49.45 Hz. A feeder with 60 of a region's 100 meters is an island at 49 Hz for 3 s, and goes dark.

The other 40 devices must go on getting commands. In the control, the feeder goes dark at the grid's frequency.
"""

import time

from harness import Trace

from ..case import Stage, Wrong, timed_case, verdict


@timed_case
def dark_island_ends_response(stage: Stage) -> Wrong | None:
    _, fleet = stage.started([60, 40])
    fleet.collect(25)
    fleet.set_hz(49.45)
    fleet.set_hz(49.45 if stage.control else 49.0, range(60))
    time.sleep(3)
    fleet.switch_off(range(60))
    lost_s = Trace(lambda: fleet.orders().count(None), 12).seconds_with(lambda devices: devices > 20)
    return verdict(lost_s < 3, f"at 49.45 Hz, most of the 40 running devices had no command for {lost_s:.1f} of 12 s")
