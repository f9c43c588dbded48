"""40 batteries give a dispatch. Eight reach only their gateway, so their tickets end. Eight others reach only relays.

The dispatch is met, so it may be unconfirmed, but not missed. Control: the first eight reach relays too.
"""

import time

from harness import Trace

from ..case import Stage, Wrong, case, need, verdict
from ..steering import batteries, dispatch, mean_given_w

UNACKED, TICKETLESS = range(8), range(32, 40)
DISPATCH_W = 30_000


@case
def ticketless_devices_make_dispatch_missed(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.settled([40], appliances=batteries(32))
    cluster.order("feeder-limit", "0", "--watts", "40000", "--force")
    dispatch(cluster, DISPATCH_W)
    fleet.switch_on(TICKETLESS)  # They get short tickets.
    fleet.collect(15)
    unreached: dict[int, set[int]] = {}
    fleet.delay_s = lambda device, port: None if port in unreached.get(device, ()) else 0
    if not stage.control:
        unreached |= dict.fromkeys(TICKETLESS, set(map(cluster.port, cluster.named("relay"))))
        fleet.deaf = set(TICKETLESS)
    time.sleep(14)
    unreached |= dict.fromkeys(UNACKED, cluster.gateway_ports())
    time.sleep(12)
    need(abs((given_w := mean_given_w(fleet)) / DISPATCH_W - 1) < 0.03, f"the devices give {given_w} W")
    missed_s = Trace(lambda: cluster.get("/v1/regions")["regions"][0]["dispatch_missed"], 5).seconds_with(bool)
    return verdict(
        not missed_s, f"the devices give {given_w} of {DISPATCH_W} W, marked missed for {missed_s:.1f} of 5 s"
    )
