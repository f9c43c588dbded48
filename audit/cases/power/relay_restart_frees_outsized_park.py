"""A solar park of 300 kW is curtailed to its feeder's limit of 140 kW, beside 19 homes. Both relays crash and restart.

The limit must go on holding. In the control the relays run on.
"""

import time
from signal import SIGKILL

from harness import Appliance, Trace, wait_for

from ..case import Stage, Wrong, timed_case, verdict
from ..dispatch import limit
from ..steering import RATED_PARK, batteries

LIMIT_W = 140_000


@timed_case
def relay_restart_frees_outsized_park(stage: Stage) -> Wrong | None:
    park = Appliance(-300_000, 0, 300_000, kind=3)
    cluster, fleet = stage.started([20], appliances=[*batteries(19), park], tables=RATED_PARK)
    time.sleep(4)  # For every device's headroom to be counted.
    limit(cluster, LIMIT_W, 0)
    wait_for("the curtailment", lambda: -fleet.load_w() < LIMIT_W)
    fleet.collect(25)
    if not stage.control:
        cluster.end_nodes(SIGKILL, *cluster.named("relay"))
        cluster.start_nodes(*cluster.named("relay"))
    fed = Trace(lambda: -fleet.load_w(), 20)
    over_s = fed.seconds_with(lambda watts: watts > LIMIT_W)
    return verdict(
        over_s < 5,
        f"the feeder of 140 kW was over for {over_s:.0f} of 20 s, and feeds in {fed.values[-1] / 1e3:.0f} kW, "
        f"with {fleet.commanded()} of 20 devices commanded",
    )
