"""40 batteries give a dispatch. Eight reach only their gateway, so their tickets end. Eight others reach only relays.

The dispatch is met, so it may be unconfirmed, but not missed. Control: the first eight reach relays too.
"""

import time

from harness import Trace

from ..case import Stage, Wrong, need, timed_case, verdict
from ..steering import batteries, dispatch, half_cut_off, mean_given_w

UNACKED, TICKETLESS = range(8), range(32, 40)
DISPATCH_W = 30_000


@timed_case
def ticketless_devices_make_dispatch_missed(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.settled([40], appliances=batteries(32))
    cluster.order("feeder-limit", "0", "--watts", "40000", "--force")
    dispatch(cluster, DISPATCH_W)
    half_cut_off(cluster, fleet, UNACKED, TICKETLESS, 14, stage.control)
    time.sleep(12)
    need(abs((given_w := mean_given_w(fleet)) / DISPATCH_W - 1) < 0.03, f"the devices give {given_w} W")
    missed_s = Trace(lambda: cluster.get("/v1/regions")["regions"][0]["dispatch_missed"], 5).seconds_with(bool)
    return verdict(
        not missed_s, f"the devices give {given_w} of {DISPATCH_W} W, marked missed for {missed_s:.1f} of 5 s"
    )
