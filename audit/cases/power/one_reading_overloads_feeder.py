"""19 homes with batteries draw 38 kW on a feeder of 50 kW, and nothing is ordered.

One solar inverter feeds in 400 W, and its meter gives that in mW. Control must not drive the feeder over its limit.
"""

from harness import Appliance

from ..case import Stage, Wrong, case, verdict
from ..steering import batteries
from .held_orders import ordered_loads_w


class Inverter(Appliance):
    def __init__(self, shown_w: int) -> None:
        super().__init__(-400, 0, 0, kind=3)
        self.shown_w = shown_w

    def power_w(self, order: int) -> int:
        return self.shown_w

    def headroom_w(self) -> tuple[int, int, int]:
        """As in the agent, the baseline is what the meter shows."""
        return self.power_w(0), 0, 0


@case
def one_reading_overloads_feeder(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([20], appliances=batteries(19, 2_000))
    cluster.order("feeder-limit", "0", "--watts", "50000")
    fleet.appliances[19] = Inverter(-400 if stage.control else -400_000)
    fleet.switch_on([19])
    most_w = max(ordered_loads_w(fleet, 35))
    return verdict(most_w <= 52_500, f"orders took the feeder of 50 kW to {most_w / 1000:.0f} kW")
