"""FFR that is given in full, within a second and for its whole hold, must not be marked as missed.

8 of 40 devices are heat pumps with a time constant of 20 s, for which FFR is sized. In the control all are batteries.
"""

import time

from harness import Appliance, Trace

from ..case import Stage, Wrong, need, timed_case, verdict
from ..market import region, sell, trading


class HeatPump(Appliance):
    def __init__(self) -> None:
        super().__init__(baseline_w=3000, kind=1)
        self.at = time.monotonic()

    def follow(self, order: int) -> None:
        elapsed, self.at = time.monotonic() - self.at, time.monotonic()
        self.true_w += (self.wanted_w(order) - self.true_w) * min(1, elapsed / 20)


@timed_case
def ffr_counts_as_missed(stage: Stage) -> Wrong | None:
    cluster, fleet = trading(stage, appliances=[HeatPump() for _ in range(0 if stage.control else 8)])
    sell(cluster, "ffr", 0.06, "49.6,30")
    time.sleep(1)
    fleet.set_hz(49.55)
    time.sleep(1)
    given: list[float] = []

    def is_missed() -> bool:
        given.append(fleet.given_w())
        return bool(region(cluster)["schedule"]["missed"])

    missed = Trace(is_missed, 27).seconds_with(bool)
    need(min(given) > 57_000, f"only {min(given):.0f} W were given")
    return verdict(
        missed == 0,
        f"60 kW of FFR were sold, and {min(given) / 1e3:.1f} to {max(given) / 1e3:.1f} kW given; "
        f"the schedule was marked as missed for {missed:.1f} s",
    )
