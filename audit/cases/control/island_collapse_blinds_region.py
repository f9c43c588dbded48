"""A feeder with 60 of a region's 100 meters becomes an island, sinks to 49 Hz for 3 s, and goes dark.

The other 40 meters say 50 Hz throughout, and their devices must keep getting commands.
In the control the feeder goes dark at 50 Hz.
"""

import time

from harness import Trace

from ..case import Stage, Wrong, timed_case, verdict


@timed_case
def island_collapse_blinds_region(stage: Stage) -> Wrong | None:
    _, fleet = stage.started([60, 40])
    fleet.collect(25)
    for id in range(60):
        fleet.appliances[id].true_mhz = 50_000 if stage.control else 49_000
    time.sleep(3)
    fleet.switch_off(range(60))
    lacking = Trace(lambda: fleet.orders().count(None), 70)
    lost_s = lacking.seconds_with(lambda devices: devices > 20)
    return verdict(lost_s < 3, f"most of the 40 running devices had no command for {lost_s:.1f} of 70 s")
