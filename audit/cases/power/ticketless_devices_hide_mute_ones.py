"""Of 40 batteries, 10 reach only their gateway, so their tickets end. Under a dispatch, 10 others lose their uplink.

Those go on obeying, so the region must not give much more than was ordered. Control: the first 10 are off instead.
"""

import time

from harness import Trace

from ..case import Stage, Wrong, need, timed_case, verdict
from ..steering import batteries, dispatch, mean_given_w

DISPATCH_W = 30_000


@timed_case
def ticketless_devices_hide_mute_ones(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([40], appliances=batteries(30))
    cluster.order("feeder-limit", "0", "--watts", "200000")  # Tickets are then short.
    time.sleep(1)
    gateways, mute = cluster.gateway_ports(), set[int]()
    fleet.switch_on(range(30, 40))
    time.sleep(3)
    fleet.delay_s = lambda device, port: None if device in mute or device >= 30 and port not in gateways else 0
    fleet.switch_off(range(30, 40) if stage.control else ())
    dispatch(cluster, DISPATCH_W)
    time.sleep(16)
    need(abs(mean_given_w(fleet) / DISPATCH_W - 1) < 0.05, "the dispatch is not met")
    mute.update(range(10))
    share = Trace(lambda: fleet.given_w() / DISPATCH_W, 10)
    over_s = share.seconds_with(lambda it: it > 1.15)
    return verdict(
        over_s < 0.5, f"the region gave up to {max(share.values):.0%} of its dispatch, and over 115% for {over_s:.1f} s"
    )
