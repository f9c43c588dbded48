"""Batteries follow FCR-N at once, and their meters refresh every 2 s. The frequency swings slowly.

They give what is asked, so the schedule must not be marked as missed. In the control the meters are quick.
"""

import math
import time

from ..case import Stage, Wrong, need, timed_case, verdict
from ..market import sell
from .broker import Broker
from .home import Home
from .plant import Plant


@timed_case
def carried_lag_counts_as_missed(stage: Stage) -> Wrong | None:
    broker, plants = Broker(stage.folder), [Plant(0, -4000, 4000, 50, 0.1 if stage.control else 2) for _ in range(4)]
    home = Home(stage, *(broker.add(str(number), "battery", it) for number, it in enumerate(plants)), delay_ms=2000)
    home.wait_for_reserve("up", 16_000)
    sell(home.cluster, "fcr_n", 0.01)
    began, missed, errors_w = time.monotonic(), [], []
    while (at_s := time.monotonic() - began) < 35:
        share = 0.45 * math.sin(at_s / 5)
        home.fleet.set_hz(50 + share / 10)
        time.sleep(0.1)
        errors_w.append(abs(sum(it.power_w for it in plants) - 10_000 * share))
        missed.append(home.region()["schedule"]["missed"])
    off = sum(it > 500 for it in errors_w)
    need(off < len(missed) / 8, f"the true power was over 5% off in {off} of {len(missed)} samples")
    return verdict(not any(missed), f"of {len(missed)} samples, {sum(missed)} say missed, and {off} were truly 5% off")
