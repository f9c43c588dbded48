"""A feeder of heat pumps and one of batteries give a dispatch. Three of the 12 pumps lose their uplink for 12 s.

All go on obeying, so the dispatch must stay met, also when they are heard again. Control: no link is lost.
"""

import math
import time

from harness import Appliance, Trace

from ..case import Stage, Wrong, need, timed_case, verdict
from ..steering import batteries, dispatch, mean_given_w

DISPATCH_W = 30_000
LAG_S = 8


class HeatPump(Appliance):
    def __init__(self) -> None:
        super().__init__(3_000, 3_000, 0, kind=1)
        self.followed = time.monotonic()

    def follow(self, order: int) -> None:
        before, self.followed = self.followed, time.monotonic()
        self.true_w += (self.wanted_w(order) - self.true_w) * (1 - math.exp((before - self.followed) / LAG_S))


@timed_case
def spared_heat_pumps_swing_dispatch(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.settled([12, 12], appliances=[*(HeatPump() for _ in range(12)), *batteries(12)])
    dispatch(cluster, DISPATCH_W)
    time.sleep(22)
    need(abs(mean_given_w(fleet) / DISPATCH_W - 1) < 0.05, "the dispatch is not met")
    if not stage.control:
        until = time.monotonic() + 12
        fleet.delay_s = lambda device, port: None if device < 3 and time.monotonic() < until else 0
    share = Trace(lambda: fleet.given_w() / DISPATCH_W, 24)
    off_s = share.seconds_with(lambda it: abs(it - 1) > 0.2)
    return verdict(
        off_s < 1,
        f"the region gave {min(share.values):.0%} to {max(share.values):.0%} of its dispatch, "
        f"and was over 20% off for {off_s:.1f} of 24 s",
    )
