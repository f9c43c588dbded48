"""Of a region's 35 batteries, 20 get no commands. The other 15 follow, and their meters refresh once a second.

Under half follow, so the region must be marked as not following. In the control those meters refresh every 200 ms.
"""

import time

from harness import Trace

from ..case import Stage, Wrong, need, timed_case, verdict
from ..dispatch import dispatch
from .broker import Broker
from .home import Home
from .plant import Plant


@timed_case
def carried_followers_hide_deaf(stage: Stage) -> Wrong | None:
    broker = Broker(stage.folder)
    plants = [Plant(0, -1000, 1000, 60, refresh_s=0.2 if stage.control else 1) for _ in range(15)]
    home = Home(stage, *(broker.add(str(id), "battery", it) for id, it in enumerate(plants)), native_w=3000)
    home.wait_for_reserve("up", 75_000)
    dispatch(home.cluster, 60_000)
    time.sleep(3)
    home.fleet.deaf |= set(range(20))
    time.sleep(6)
    need(not home.fleet.commanded() and all(it.held_w for it in plants), "not just the 15 follow")
    marked_s = Trace(lambda: home.region()["not_following"], 3).seconds_with(bool)
    given_w = home.fleet.given_w() - sum(it.power_w for it in plants)
    return verdict(
        marked_s > 2, f"15 of 35 follow, and give {given_w:.0f} W of 60,000. It is marked for {marked_s:.1f} s of 3"
    )
