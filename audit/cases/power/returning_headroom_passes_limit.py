"""Headroom that returns must not take a feeder past its other limit.

20 batteries of 6 kW relieve a feeder whose demand is 150% of its limit. Eighteen say for 1.2 s that they have no
headroom, twelve times, since it depends on when they greet. The control leaves that out.
"""

import time

from harness import Appliance, Trace

from ..case import Stage, Wrong, timed_case, verdict
from ..dispatch import limit
from .appliances import running


@timed_case
def returning_headroom_passes_limit(stage: Stage) -> Wrong | None:
    batteries = [Appliance(1500, 6000, 3000) for _ in range(20)]
    cluster, fleet = running(stage, [20, 10], batteries)
    limit(cluster, 20_000, 0)
    lowest: list[float] = []
    over_s = 0.0
    while len(lowest) < 12 and over_s < 0.1:
        time.sleep(8.5)
        for up_w, seconds in [(6000 if stage.control else 0, 1.2), (6000, 3)]:
            with fleet.lock:
                for battery in batteries[:18]:
                    battery.up_w = up_w
            load = Trace(lambda: fleet.load_w() / 20_000, seconds)
        lowest.append(min(load.values))
        over_s += load.seconds_with(lambda share: share < -1)
    return verdict(
        over_s < 0.1,
        (
            f"at each return the load fell to {', '.join(f'{it:.0%}' for it in lowest)}; "
            f"beyond the other limit for {over_s:.2f} s"
        ),
    )
