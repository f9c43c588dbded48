"""On a feeder of 15 kW, 20 homes draw 50 kW and ten inverters feed in 40 kW. The inverters fall silent.

They may be offline and run, or have tripped, and no order is right in both worlds. So relief must go as far as is safe
while they run, and no further. The feeder must be marked, with a range that has its true load in both worlds.
Control: they stop feeding in but go on reporting, and the feeder must be relieved in full.
"""

import statistics
import time

from harness import Appliance, Trace

from ..case import Stage, Wrong, timed_case, verdict
from ..dispatch import limit
from .relieved_feeder import take_offline

LIMIT_W, INVERTERS = 15_000, range(20, 30)


@timed_case
def tripped_inverters_block_relief(stage: Stage) -> Wrong | None:
    homes = [Appliance(2_500, 2_500, 0) for _ in range(20)] + [Appliance(-4_000, 0, 4_000) for _ in INVERTERS]
    cluster, fleet = stage.started([30], appliances=homes)
    limit(cluster, LIMIT_W, 0)
    fleet.collect(20)

    def load_after(seconds: int) -> float:
        time.sleep(seconds)
        return statistics.median(Trace(fleet.load_w, 3).values)

    def is_marked(load_w: float) -> bool:
        marks = cluster.get("/v1/regions/0").get("marked_loads") or []
        print(marks, flush=True)
        return any(it["mark"] == "at_risk" and it["least_w"] - 450 <= load_w <= it["most_w"] + 450 for it in marks)

    if stage.control:
        for inverter in homes[20:]:
            inverter.baseline_w = inverter.down_w = 0
        return verdict((load_w := load_after(10)) <= LIMIT_W, f"the feeder draws {load_w:.0f} W")
    take_offline(fleet, INVERTERS)
    running_w = load_after(10)
    marked = [is_marked(running_w)]
    fleet.switch_off(INVERTERS)
    tripped_w = load_after(2)
    marked.append(is_marked(tripped_w))
    return verdict(
        -LIMIT_W <= running_w <= -0.9 * LIMIT_W and all(marked),
        f"it draws {running_w:.0f} W while the inverters run, and {tripped_w:.0f} W once they trip. Marked: {marked}",
    )
