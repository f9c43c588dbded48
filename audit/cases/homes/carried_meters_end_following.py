"""Twenty batteries meet a dispatch, beside 30 heat pumps that only report, every 5 s.

The region must not be marked as not following. In the control the heat pumps are ten.
"""

import time

from harness import Trace

from ..case import Stage, Wrong, case, need, verdict
from ..dispatch import dispatch
from .broker import Broker
from .home import Home
from .plant import Plant


@case
def carried_meters_end_following(stage: Stage) -> Wrong | None:
    broker = Broker(stage.folder)

    def meter(number: int) -> str:
        def send(count: int) -> None:
            if count % 10 == number % 10:
                broker.publish(f"{number}/state", {"w": 500, "hz": 50})

        return broker.add(str(number), "heat_pump", Plant(500, 0, 2000, refresh_s=0.5), send)

    home = Home(stage, *map(meter, range(10 if stage.control else 30)), native_w=3000)
    home.wait_for_reserve("up", 60_000)
    dispatch(home.cluster, 30_000)
    time.sleep(24)
    given_w = home.fleet.given_w()
    need(abs(given_w - 30_000) < 1500, f"it gives {given_w} W")
    marked_s = Trace(lambda: home.region()["not_following"], 3).seconds_with(bool)
    return verdict(not marked_s, f"it gives {given_w:.0f} W of 30,000, and is not following for {marked_s:.1f} s of 3")
