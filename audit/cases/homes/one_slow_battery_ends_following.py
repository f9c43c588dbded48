"""Twenty quick batteries and one with a meter of 1 s meet a dispatch, beside 30 heat pumps that only report, every 5 s.

The region must not be marked as not following. In the control that battery's meter is quick too.
"""

import time

from harness import Trace

from ..case import Stage, Wrong, need, timed_case, verdict
from ..dispatch import dispatch
from .broker import Broker
from .home import Home
from .plant import Plant


@timed_case
def one_slow_battery_ends_following(stage: Stage) -> Wrong | None:
    broker, plant = Broker(stage.folder), Plant(0, -3000, 3000, 60, refresh_s=0.1 if stage.control else 1)
    pumps = [broker.add_meter(number, 10, 0.5) for number in range(30)]
    home = Home(stage, broker.add("b", "battery", plant), *pumps, native_w=3000)
    home.wait_for_reserve("up", 63_000)
    dispatch(home.cluster, 30_000)
    time.sleep(22)
    given_w = home.fleet.given_w() - plant.power_w
    need(abs(given_w - 30_000) < 1500, f"it gives {given_w} W")
    marked_s = Trace(lambda: home.region()["not_following"], 3).seconds_with(bool)
    return verdict(not marked_s, f"it gives {given_w:.0f} W of 30,000, and is not following for {marked_s:.1f} s of 3")
