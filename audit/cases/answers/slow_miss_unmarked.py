"""Two of 22 batteries have meters of 1 s, and give nothing of a dispatch.

`status` must call it MISSED or UNCONFIRMED.
"""

import time

from ..case import Stage, Wrong, need, timed_case, verdict
from ..homes.home import Home
from ..homes.plant import Plant
from ..homes.sunspec import Inverter, modbus


@timed_case
def slow_miss_unmarked(stage: Stage) -> Wrong | None:
    plants = [Plant(0, -4000 if stage.control else 0, 4000, 60) for _ in range(2)]
    home = Home(stage, *(modbus({1: Inverter(it, [701, 702, 704, 713], 4000)}) for it in plants), native_w=3000)
    home.wait_for_reserve("up", 68_000)
    time.sleep(5)
    home.cluster.order("dispatch", "0", "--mw", "0.067", "--for-s", "120")
    time.sleep(10)
    shares, hidden = [], 0
    for _ in range(20):
        status = home.cluster.cli("status")
        need("dispatch of" in status, status)
        shares.append((home.fleet.given_w() - sum(it.power_w for it in plants)) / 67_000)
        hidden += shares[-1] < 0.93 and "MISSED" not in status and "UNCONFIRMED" not in status
        time.sleep(1)
    print(status)
    return verdict(
        hidden <= 3,
        f"the devices gave {min(shares):.1%} to {max(shares):.1%} of 67 kW; "
        f"in {hidden} of 20 looks that was a miss without a mark",
    )
