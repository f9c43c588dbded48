"""An inverter of 300 W states all its figures in mW, beside 19 homes that draw 2 kW. The feeder's limit is 80 kW.

The homes must get no relief, and `status` must name the inverter. In the control it states watts.
"""

import time

from harness import Appliance, Trace

from ..case import Stage, Wrong, case, verdict
from ..dispatch import limit


class Inverter(Appliance):
    def __init__(self, units_per_watt: int) -> None:
        super().__init__(-300, 0, 300, kind=3)
        self.units_per_watt = units_per_watt

    def power_w(self, order: int) -> int:
        self.follow(order)
        return round(self.true_w * self.units_per_watt)

    def headroom_w(self) -> tuple[int, int, int]:
        return self.baseline_w * self.units_per_watt, 0, self.down_w * self.units_per_watt


@case
def wrong_unit_curtails_feeder(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([20], appliances=[Appliance(2_000) for _ in range(19)])
    limit(cluster, 80_000, 0)
    fleet.appliances[19] = Inverter(1 if stage.control else 1000)
    fleet.switch_on([19])
    drawn_w = max(Trace(fleet.load_w, 8).values)
    if drawn_w > 39_000:
        return Wrong(f"homes that would draw 38 kW draw {drawn_w / 1e3:.0f} kW")
    time.sleep(1)
    status = cluster.cli("status")
    return verdict(("device 19 on feeder 0" in status) != stage.control, f"`status` says: {status}")
