"""A setpoint holds a feeder at its limit of 20 kW. Its three unlike sites lose and regain different links in turn.

After each change, the feeder must be neither overloaded nor held too low. Control: every link stays up.
"""

import time

from harness import Appliance, Trace

from ..case import Stage, Wrong, timed_case, verdict
from ..steering import LIMIT_W, batteries, limit

SMALL, MIDDLE, LARGE = 20, 21, 22
SITES_W = {SMALL: 500, MIDDLE: 5_000, LARGE: 9_000}
# Longer than a ticket lives.
LAPSE_S = 11


@timed_case
def mixed_outages_misjudge_demand(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([24], appliances=batteries(20))
    fleet.appliances.update({site: Appliance(watts, 0, 0) for site, watts in SITES_W.items()})
    cluster.order("setpoint", "all", "--activation=-1", "--for-s", "600")
    limit(cluster, fleet)
    gateways, relays = cluster.gateway_ports(), set(map(cluster.port, cluster.named("relay")))
    unreached: dict[int, set[int]] = {}
    fleet.delay_s = lambda device, port: None if port in unreached.get(device, ()) and not stage.control else 0
    wrong = []

    def judge(change: str, after_s: float) -> None:
        time.sleep(after_s)
        load = Trace(fleet.load_w, 2)
        if load.seconds_with(lambda watts: not 0.85 * LIMIT_W < watts < 1.05 * LIMIT_W) > 1:
            wrong.append(f"{load.values[-1] / LIMIT_W:.0%} once {change}")

    # Only a device that greets from now on gets a short ticket.
    fleet.switch_on([SMALL, MIDDLE])
    time.sleep(4)
    unreached |= {SMALL: gateways | relays, MIDDLE: relays}
    judge("the small site was offline, and the middle one had no ticket", LAPSE_S)
    unreached[LARGE] = gateways
    fleet.switch_on([LARGE])
    judge("the large site reached only relays", 4)
    unreached |= {LARGE: gateways | relays, MIDDLE: gateways | relays, SMALL: gateways}
    judge("those two were offline, and the small one reached only relays", LAPSE_S)
    unreached |= {LARGE: relays, SMALL: gateways | relays}
    fleet.appliances[LARGE].baseline_w = 3_000
    judge("the large site reached only its gateway, and drew less", 6)
    return verdict(not wrong, "the feeder was at " + ", and at ".join(wrong))
