"""Half of 40 batteries report a charge of 15 fifteenths, and still have the headroom that they claim.

A dispatch of -30 kW must get -30 kW. In the control they report 14 fifteenths.
"""

import statistics
import time

from harness import Appliance, Trace

from ..case import Stage, Wrong, timed_case, verdict
from ..steering import dispatch


class NearlyFull(Appliance):
    def __init__(self, charge: int) -> None:
        super().__init__()
        self.charge = charge

    def energy_wh(self) -> tuple[int, int]:
        return 9_700, 300


@timed_case
def nearly_full_batteries_double_dispatch(stage: Stage) -> Wrong | None:
    homes = [NearlyFull(14 if stage.control else 15) if id % 2 else Appliance() for id in range(40)]
    cluster, fleet = stage.started([40], appliances=homes)
    fleet.collect(25)
    dispatch(cluster, -30_000)
    time.sleep(20)
    given_w = statistics.median(Trace(fleet.given_w, 10).values)
    return verdict(abs(given_w / -30_000 - 1) < 0.05, f"from 20 s on, a dispatch of -30000 W gets {given_w:.0f} W")
