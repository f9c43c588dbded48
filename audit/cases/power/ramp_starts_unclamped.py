"""A dispatch's ramp must start from the power in force, also if a sale had cut the dispatch before it down.

A dispatch of 100 kW is cut to 20 kW by a sale. A ramp to -20 kW over 20 s follows. In the control the first is of 20
kW.
"""

import time

from ..case import Stage, Wrong, timed_case, verdict
from ..market import order, sell, trading


@timed_case
def ramp_starts_unclamped(stage: Stage) -> Wrong | None:
    cluster, fleet = trading(stage)
    order(cluster, "dispatch", 0, "--mw", 0.02 if stage.control else 0.1, "--for-s", 100)
    if sell(cluster, "fcr_d_up", 0.1, must=False).code:
        return verdict(True, "the sale was refused")
    time.sleep(2)
    before = fleet.given_w()
    order(cluster, "dispatch", 0, "--mw=-0.02", "--for-s", 100, "--ramp-s", 20)
    time.sleep(10)
    halfway = fleet.given_w()
    return verdict(
        abs(halfway - (before - 20_000) / 2) < 5000,
        f"halfway through a ramp from {before / 1e3:.0f} to -20 kW, the devices gave {halfway / 1e3:.0f} kW",
    )
