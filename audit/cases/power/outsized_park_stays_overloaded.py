"""A true solar park of 300 kW can be curtailed to nothing. Beside it, 19 homes draw 3 kW and have batteries of 10 kW.

The feeder's limit of 100 kW must hold. In the control it is 160 kW. The cluster file rates the feeder.
"""

import time

from harness import Appliance, Trace

from ..case import Stage, Wrong, timed_case, verdict
from ..dispatch import limit
from ..steering import RATED_PARK


@timed_case
def outsized_park_stays_overloaded(stage: Stage) -> Wrong | None:
    homes = [Appliance(3_000, 10_000, 10_000) for _ in range(19)]
    park = Appliance(-300_000, 0, 300_000, kind=3)
    cluster, fleet = stage.started([20], appliances=[*homes, park], tables=RATED_PARK)
    limit(cluster, limit_w := 160_000 if stage.control else 100_000, 0)
    time.sleep(25)  # Every device has repeated its report by then.
    fed_w = min(Trace(lambda: -fleet.load_w(), 5).values)
    return verdict(
        fed_w <= limit_w,
        f"after 25 s, a feeder of {limit_w / 1e3:.0f} kW feeds in {fed_w / 1e3:.0f} kW, at order {fleet.orders()[0]}",
    )
