"""Two of 22 batteries are large, and have meters of 1 s. A dispatch that all of them meet must not be called missed."""

import time

from ..case import Stage, Wrong, need, timed_case, verdict
from ..homes.home import Home
from ..homes.plant import Plant
from ..homes.sunspec import Inverter, modbus


@timed_case
def met_dispatch_called_missed(stage: Stage) -> Wrong | None:
    plants = [Plant(0, -10_000, 10_000, 60, refresh_s=0.1 if stage.control else 1) for _ in range(2)]
    links = [modbus({1: Inverter(it, [701, 702, 704, 713], 10_000)}) + "sunspec.poll_ms = 100" for it in plants]
    home = Home(stage, *links, native_w=3000)
    home.wait_for_reserve("up", 80_000)
    time.sleep(5)
    home.cluster.order("dispatch", "0", "--mw", "0.04", "--for-s", "120")
    time.sleep(15)
    shares, false = [], 0
    for _ in range(20):
        shares.append((home.fleet.given_w() - sum(it.power_w for it in plants)) / 40_000)
        false += abs(shares[-1] - 1) < 0.03 and home.region()["dispatch_missed"]
        time.sleep(1)
    print(home.cluster.cli("status"))
    need(sum(abs(it - 1) < 0.03 for it in shares) >= 10, f"the dispatch was not met: {shares}")
    return verdict(
        false <= 3,
        f"the devices gave {min(shares):.1%} to {max(shares):.1%} of 40 kW; {false} of 20 looks called that missed",
    )
