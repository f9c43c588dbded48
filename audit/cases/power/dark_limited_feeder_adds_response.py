"""A region of two feeders answers 49.91 Hz with its droop. One is held back by its limit, and then loses power.

The other must fall back to the droop's share of its headroom. In the control no limit holds the first back.
"""

import time

from ..case import Stage, Wrong, timed_case
from ..dispatch import limit
from .revoked_feeder_doubles_response import share_of_one_feeder


@timed_case
def dark_limited_feeder_adds_response(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.settled([20, 20])
    limit(cluster, 200_000 if stage.control else 5000, 1)
    fleet.set_hz(49.91)
    time.sleep(3)
    fleet.switch_off(range(20, 40))
    return share_of_one_feeder(cluster, fleet)
