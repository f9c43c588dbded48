"""An inverter answers reads at once, and takes 1.2 s for a write. The agent must give what it offers, or not offer.

In the control a write takes 0.2 s.
"""

import statistics
import time

from harness import Trace

from ..case import Stage, Wrong, timed_case, verdict
from .home import Home
from .plant import Plant
from .sunspec import Inverter, modbus

READ = 3


@timed_case
def slow_writes_keep_reserve(stage: Stage) -> Wrong | None:
    class Slow(Inverter):
        def answer(self, request: bytes) -> bytes:
            if request[0] != READ:
                time.sleep(0.2 if stage.control else 1.2)
            return super().answer(request)

    home = Home(stage, modbus({1: Slow(plant := Plant(0, -4000, 4000, 60), [701, 702, 704, 713], 4000)}))
    home.wait_for_reserve("up", 4000)
    home.activate(1)
    time.sleep(15)
    pairs: list[tuple[int, int]] = []

    def lacking_w() -> int:
        pairs.append((home.reserve("up"), -plant.power_w))
        return pairs[-1][0] - pairs[-1][1]

    is_right = statistics.mean(Trace(lacking_w, 25).values) <= 200
    offered_w, given_w = (round(statistics.mean(it)) for it in zip(*pairs, strict=True))
    return verdict(is_right, f"under full activation it offers {offered_w} W on average, and gives {given_w}")
