"""A solar park feeds in 300 kW beside 19 homes, and can be curtailed to nothing.

The feeder's limit is lowered from 400 to 140 kW, and must hold. In the control it is lowered to 160 kW.
"""

import time

from harness import Appliance, Trace, wait_for

from ..case import Stage, Wrong, timed_case, verdict
from ..market import order, region
from ..steering import batteries


@timed_case
def lowered_limit_hides_large_device(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([20], appliances=batteries(19))
    order(cluster, "feeder-limit", 0, "--watts", 400_000)
    order(cluster, "largest-device", 0, "--watts", 300_000)
    fleet.appliances[19] = Appliance(-300_000, 0, 300_000, kind=3)
    fleet.switch_on([19])
    wait_for("the park's reserve", lambda: (region(cluster)["reserve_down_w"] or 0) > 300_000)
    limit_w = 160_000 if stage.control else 140_000
    order(cluster, "feeder-limit", 0, "--watts", limit_w)
    time.sleep(3)
    fed = Trace(lambda: -fleet.load_w(), 15)
    over_s = fed.seconds_with(lambda watts: watts > limit_w)
    print(cluster.cli("status"))
    return verdict(
        over_s < 2,
        f"the feeder of {limit_w / 1e3:.0f} kW was over for {over_s:.0f} of 15 s, "
        f"and truly feeds in {fed.values[-1] / 1e3:.0f} kW",
    )
