"""FCR that is delivered in full must not be marked as missed because some devices made up for others.

8 of 40 batteries report but get no commands, and the controller asks more of the rest. In the control all get them.
"""

import time

from harness import Trace

from ..case import Stage, Wrong, need, timed_case, verdict
from ..market import region, sell, trading


@timed_case
def made_up_power_counts_as_missed(stage: Stage) -> Wrong | None:
    cluster, fleet = trading(stage)
    sell(cluster, "fcr_n", 0.05)
    fleet.deaf = set() if stage.control else set(range(8))
    fleet.set_hz(49.85)
    time.sleep(12)
    given = Trace(fleet.given_w, 8).values
    need(min(given) > 48_000 and max(given) < 52_000, f"{min(given):.0f} to {max(given):.0f} W were given")
    seen = region(cluster)
    return verdict(
        not seen["schedule"]["missed"],
        f"50 kW were sold and {given[-1] / 1e3:.1f} given; asked_w is {seen['asked_w']:.0f}, "
        f"delivered_w {seen['delivered_w']:.0f}, and missed {seen['schedule']['missed']}",
    )
