"""No command may take a feeder past its limit beside a device that is beyond the rating.

A park feeds in 150 kW, and 11 chargers draw 110 kW, so the feeder is at 80% of its limit of 50 kW. In the control
the park is rated.
"""

import time

from harness import Appliance, Trace

from ..case import Stage, Wrong, need, timed_case, verdict
from ..dispatch import limit
from .appliances import CHARGER, inverter, mark, usual


@timed_case
def relief_overloads_beside_oversized_park(stage: Stage) -> Wrong | None:
    chargers = [Appliance(10_000, 10_000, 0, CHARGER) for _ in range(11)]
    cluster, fleet = stage.started([12], appliances=chargers)
    cluster.order("default-limit", "--w-per-device", "500000")
    fleet.appliances[11] = inverter(150_000)
    fleet.switch_on([11])
    if stage.control:
        cluster.order("largest-device", "0", "--watts", "200000")
    time.sleep(4)
    need(abs(usual(fleet.load_w) + 40_000) < 500, "the feeder doesn't start at -40 kW")
    limit(cluster, 50_000, 0)
    load = Trace(fleet.load_w, 20)
    over_s = load.seconds_with(lambda watts: abs(watts) > 50_000)
    evidence = (
        f"a feeder at -40 kW of 50 went to {min(load.values) / 1000:.0f} kW, "
        f"and was beyond its limit for {over_s:.1f} of 20 s"
    )
    return verdict(
        over_s < 0.2, f"{evidence}; the chargers were told {fleet.devices[1].order}, and the mark is {mark(cluster)}"
    )
