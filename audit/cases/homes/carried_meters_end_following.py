"""Twenty batteries meet a dispatch, beside 30 heat pumps that only report, every 5 s.

The region must not be marked as not following. In the control the heat pumps are ten.
"""

import time

from harness import Trace

from ..case import Stage, Wrong, need, timed_case, verdict
from ..dispatch import dispatch
from .broker import Broker
from .home import Home


@timed_case
def carried_meters_end_following(stage: Stage) -> Wrong | None:
    broker = Broker(stage.folder)
    home = Home(
        stage, *(broker.add_meter(number, 10, 0.5) for number in range(10 if stage.control else 30)), native_w=3000
    )
    home.wait_for_reserve("up", 60_000)
    dispatch(home.cluster, 30_000)
    time.sleep(24)
    given_w = home.fleet.given_w()
    need(abs(given_w - 30_000) < 1500, f"it gives {given_w} W")
    marked_s = Trace(lambda: home.region()["not_following"], 3).seconds_with(bool)
    return verdict(not marked_s, f"it gives {given_w:.0f} W of 30,000, and is not following for {marked_s:.1f} s of 3")
