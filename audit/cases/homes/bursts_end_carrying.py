"""A charger publishes its whole state every 2 s, twice in a row, as bridges do that publish for each changed value.

It draws 11 kW throughout, and its feeder must show that. In the control it publishes once each time.
"""

import time

from ..case import Stage, Wrong, need, timed_case, verdict
from .broker import Broker
from .home import Home
from .plant import Plant


def in_bursts(stage: Stage, apart_s: float) -> Wrong | None:
    broker = Broker(stage.folder)

    def send(_count: int) -> None:
        for _ in range(1 if stage.control else 2):
            broker.publish("c/state", {"w": 11_000, "hz": 50})
            time.sleep(apart_s)

    home = Home(stage, broker.add("c", "charger", Plant(11_000, 0, 11_000, refresh_s=2), send))
    time.sleep(32)
    windows = home.cluster.get("/v1/feeders/windows?ids=1&from=-11s&to=-1s")["windows"]
    need(windows, "no window")
    mean_w, partial = sum(it["power_w"] for it in windows) / len(windows), sum(it["partial"] for it in windows)
    return verdict(
        mean_w > 10_500, f"its feeder shows {mean_w:.0f} W, and {partial} of {len(windows)} windows are partial"
    )


@timed_case
def bursts_end_carrying(stage: Stage) -> Wrong | None:
    return in_bursts(stage, 0.05)
