"""50 batteries would draw 75 kW, and are relieved to a limit of 25 kW. 35 lose their uplink, and still hear commands.

No order may take the feeder past its limit, in either direction. Control: they lose both directions of their links.
"""

import time

from harness import soon

from ..case import Stage, Wrong, case, need, verdict
from ..steering import batteries
from .held_orders import ordered_loads_w


@case
def unheard_relief_overloads_other_way(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.settled([50, 50], appliances=batteries(50, 1500) + batteries(50))
    cluster.order("feeder-limit", "0", "--watts", "25000")
    time.sleep(6)
    need(soon(lambda: 20_000 < fleet.load_w() < 25_000), "the feeder is not at its limit")
    fleet.deaf = set(range(35)) if stage.control else set()
    fleet.delay_s = lambda device, port: None if device < 35 else 0
    least_w = min(ordered_loads_w(fleet, 30))
    return verdict(least_w >= -25_000, f"orders took a feeder of 25 kW to {least_w / 1000:.1f} kW")
