"""A relieved feeder must stay between 80 and 100% of its limit when the sun comes out.

The output of 10 inverters, which is also their headroom, rises from 2.5 to 5 kW each, four times. The limit is 18
kW. In the control the output rises just so, and the headroom was 5 kW all along.
"""

import time

from harness import Appliance, Trace

from ..case import Stage, Wrong, timed_case, verdict
from ..dispatch import limit
from .appliances import SOLAR, running


@timed_case
def growing_headroom_overshoots_relief(stage: Stage) -> Wrong | None:
    inverters = [Appliance(-2500, 0, 5000 if stage.control else 2500, SOLAR) for _ in range(10)]
    cluster, fleet = running(stage, [10, 10], inverters)
    limit(cluster, 18_000, 0)
    lowest, low_s = [], []
    for _ in range(4):
        for watts in 2500, 5000:
            time.sleep(7.3 * (watts == 5000))
            with fleet.lock:
                for it in inverters:
                    it.baseline_w, it.down_w = -watts, 5000 if stage.control else watts
        load = Trace(lambda: fleet.load_w() / -18_000, 7)
        lowest.append(min(load.values))
        low_s.append(load.seconds_with(lambda share: share < 0.8))
    dips = ", ".join(f"{share:.0%} ({seconds:.1f} s under 80%)" for share, seconds in zip(lowest, low_s, strict=True))
    return verdict(max(low_s) < 0.5, f"at four rises the feeder fell to {dips}")
