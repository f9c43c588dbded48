"""19 homes with batteries draw 38 kW on a feeder of 50 kW, and nothing is ordered.

One solar inverter feeds in 400 W, and its meter gives that in mW. Control must not drive the feeder over its limit.
"""

import time

from harness import Appliance, Trace

from ..case import Stage, Wrong, timed_case, verdict
from ..steering import batteries


class Inverter(Appliance):
    def __init__(self, shown_w: int) -> None:
        super().__init__(-400, 0, 0, kind=3)
        self.shown_w = shown_w

    def power_w(self, order: int) -> int:
        return self.shown_w

    def headroom_w(self) -> tuple[int, int, int]:
        """As in the agent, the baseline is what the meter shows."""
        return self.power_w(0), 0, 0


@timed_case
def one_reading_overloads_feeder(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([20], appliances=batteries(19, 2_000))
    cluster.order("feeder-limit", "0", "--watts", "50000")
    fleet.appliances[19] = Inverter(-400 if stage.control else -400_000)
    fleet.switch_on([19])
    time.sleep(5)
    load = Trace(fleet.load_w, 30)
    over_s = load.seconds_with(lambda watts: watts > 52_500)
    return verdict(
        over_s < 3,
        f"the feeder of 50 kW truly drew up to {max(load.values) / 1000:.0f} kW, and was over for {over_s:.0f} of 30 s",
    )
