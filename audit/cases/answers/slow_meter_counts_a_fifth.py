"""An inverter draws 2 kW, and refreshes its meter once a second. Its feeder's windows of 1 s must show that power.

They must equal its readings, and those that are no new measurement must say so. The control's meter is quick.
"""

import statistics
import time

from harness.api import now_ms

from ..case import Stage, Wrong, timed_case, verdict
from ..homes.home import Home
from ..homes.plant import Plant
from ..homes.sunspec import Inverter, modbus


@timed_case
def slow_meter_counts_a_fifth(stage: Stage) -> Wrong | None:
    plant = Plant(2000, -4000, 4000, 60, refresh_s=0.05 if stage.control else 1)
    home = Home(stage, modbus({1: Inverter(plant, [701, 702, 704, 713], 4000)}))
    home.wait_for_readings()
    start = now_ms(home.cluster) // 1000 * 1000 + 3000
    time.sleep(15)
    found = home.cluster.get(f"/v1/feeders/windows?ids=1&step=1s&from={start}&to={start + 10_000}")["windows"]
    shown_w = statistics.mean(it["power_w"] or 0 for it in found)
    rows = home.cluster.pages("/v1/devices/20/readings?", "readings", start, start + 10_000)
    is_counted = sum(it["watt_eighths"] for it in found) == sum(8 * row["power_w"] for row in rows)
    new = sum(not row.get("carried") for row in rows)
    return verdict(
        abs(shown_w - 2000) < 300 and is_counted and (stage.control or new <= 11),
        f"the feeder draws 2000 W, and its windows show {shown_w:.0f} W, from {len(rows)} readings, {new} of them new",
    )
