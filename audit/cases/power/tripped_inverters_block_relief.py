"""A feeder is relieved without counting on what devices that have gone off fed in."""

import statistics
import time

from harness import Appliance, Trace

from ..case import Stage, Wrong, case
from ..dispatch import limit


@case
def tripped_inverters_block_relief(stage: Stage) -> Wrong | None:
    """On a feeder of 15 kW, 20 homes draw 50 kW and ten feed in 40 kW. Those ten go off, and fall silent."""
    homes = [Appliance(2_500, 2_500, 0) for _ in range(20)] + [Appliance(-4_000, 0, 4_000) for _ in range(10)]
    cluster, fleet = stage.started([30], appliances=homes)
    limit(cluster, 15_000, 0)
    fleet.collect(20)
    if stage.control:
        for home in homes[20:]:
            home.baseline_w = home.down_w = 0
    else:
        fleet.switch_off(range(20, 30))
    time.sleep(10)
    load_w = statistics.median(Trace(fleet.load_w, 5).values)
    order = max(it or 0 for it in fleet.orders())
    evidence = f"10 to 15 s later, a feeder of 15000 W draws {load_w:.0f} W, with an order of {order} thousandths"
    return Wrong(evidence, load_w / 15_000) if load_w > 15_000 else None
