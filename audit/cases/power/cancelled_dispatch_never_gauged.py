"""A dispatch is corrected for weak devices, even if their gain could not be measured in its first half minute."""

import time

from harness import Appliance

from ..case import Stage, Wrong, timed_case
from ..dispatch import dispatch, usual_w


class Weak(Appliance):
    def follow(self, order: int) -> None:
        self.true_w = 0.8 * self.wanted_w(order)


@timed_case
def cancelled_dispatch_never_gauged(stage: Stage) -> Wrong | None:
    """Batteries give 80% of what they claim. For 40 s, the answer to 50.05 Hz cancels a dispatch of 15 kW."""
    batteries: list[Appliance] = [Weak() for _ in range(30)]
    cluster, fleet = stage.started([30], appliances=batteries)
    for battery in batteries:
        battery.true_mhz = 50_000 if stage.control else 50_050
    dispatch(cluster, 15_000)
    time.sleep(40)
    for battery in batteries:
        battery.true_mhz = 50_000
    time.sleep(20)
    given_w = usual_w(fleet)
    evidence = f"20 s after the frequency is back at 50 Hz, a dispatch of 15000 W gets {given_w:.0f} W"
    return Wrong(evidence, 1 - given_w / 15_000) if given_w < 0.95 * 15_000 else None
