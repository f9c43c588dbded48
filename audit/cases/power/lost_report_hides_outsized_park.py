"""A solar park on a feeder of 140 kW goes from nothing to 300 kW, and the one headroom report that says so is lost.

Its readings and hellos arrive, so the limit must hold. In the control nothing is lost.
"""

import time

from device import HEADROOM
from harness import Appliance, Trace, network

from ..case import Stage, Wrong, timed_case, verdict
from ..dispatch import limit
from ..steering import batteries

LIMIT_W = 140_000


@timed_case
def lost_report_hides_outsized_park(stage: Stage) -> Wrong | None:
    park = Appliance(0, 0, 0, kind=3)
    cluster, fleet = stage.settled([20], appliances=[*batteries(19), park])
    cluster.order("largest-device", "0", "--watts", "300000")
    limit(cluster, LIMIT_W, 0)
    time.sleep(18)  # The park's report of its 20th second is then 5 s old, so it may send another.
    if not stage.control:
        network.drop(*(f"udp dport {port} @th,64,4 {HEADROOM >> 4}" for port in cluster.gateway_ports()))
    with fleet.lock:
        park.baseline_w, park.down_w = -300_000, 300_000
    time.sleep(1)
    if not stage.control:
        network.heal()
    fed = Trace(lambda: -fleet.load_w(), 16)
    over_s = fed.seconds_with(lambda watts: watts > LIMIT_W)
    return verdict(
        over_s < 1, f"the feeder of 140 kW was over for {over_s:.1f} s more, at up to {max(fed.values) / 1e3:.0f} kW"
    )
