"""A feeder's meters publish every 5 s, and the whole grid falls to 49.7 Hz. The feeder must not be called an island.

In the control they are quick.
"""

import time

from harness import Trace

from ..case import Stage, Wrong, long_timed_case, verdict
from .broker import Broker
from .home import Home
from .plant import Plant


@long_timed_case
def carried_feeder_disagrees(stage: Stage) -> Wrong | None:
    broker, state = Broker(stage.folder), {"w": 500, "hz": 50.0}

    def meter(name: str) -> str:
        plant = Plant(500, 0, 2000, refresh_s=0.1 if stage.control else 5)
        return broker.add(name, "heat_pump", plant, lambda _: broker.publish(f"{name}/state", state))

    home = Home(stage, *map(meter, "abcdefgh"))
    time.sleep(25)
    seconds = 0.0
    for hz in (49.7, 50, 49.7):
        state["hz"] = hz
        home.fleet.set_hz(hz)
        seconds += Trace(lambda: len(home.region()["disagreeing_feeders"]), 6.7).seconds_with(bool)
    return verdict(not seconds, f"the feeder was marked as disagreeing for {seconds:.1f} s")
