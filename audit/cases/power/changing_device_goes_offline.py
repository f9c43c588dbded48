"""Relief holds 30 batteries at their feeder's limit. The baselines of eight rise by a tenth, and fall back.

A second later, before they may report again, the eight go offline. The others must make up for them, also once the
tickets of the eight have ended. Control: the eight go offline 6 s later.
"""

import time

from ..case import Stage, Wrong, timed_case
from .relieved_feeder import keeps_limit, relieved, take_offline


@timed_case
def changing_device_goes_offline(stage: Stage) -> Wrong | None:
    _, fleet = relieved(stage)
    for baseline_w in 2_200, 2_000:
        for device in range(8):
            fleet.appliances[device].baseline_w = baseline_w
        time.sleep(1)
    time.sleep(6 * stage.control)
    take_offline(fleet, range(8))
    time.sleep(4)
    return keeps_limit(fleet, 10)
