"""A dispatch must stay under 140% when devices come back after a power cut.

Under a dispatch of 50 kW, one of two feeders is off for 8 s, three times. The control has no cut.
"""

import time

from harness import Trace

from ..case import Stage, Wrong, timed_case, verdict
from ..market import order, trading


@timed_case
def returning_devices_overshoot(stage: Stage) -> Wrong | None:
    cluster, fleet = trading(stage, [30, 30])
    order(cluster, "dispatch", 0, "--mw", 0.05, "--for-s", 300)
    time.sleep(5)
    away, peaks, over_s = range(0 if stage.control else 30), [], []
    for _ in range(3):
        fleet.switch_off(away)
        time.sleep(8)
        fleet.switch_on(away)
        given = Trace(fleet.given_w, 6)
        peaks.append(round(max(given.values) / 1e3))
        over_s.append(round(given.seconds_with(lambda watts: watts > 70_000), 2))
    return verdict(
        max(over_s) < 0.1,
        f"50 kW were ordered; at each return the devices gave up to {peaks} kW, and over 140% for {over_s} s",
    )
