"""A site of 8 kW has reached only relays, and goes offline. A setpoint holds its feeder at the limit of 20 kW.

Then something happens to another device. The limit must go on allowing for the site. Control: nothing happens.
"""

import time
from collections.abc import Callable

from harness import Appliance, Deployment, Fleet, Trace, wait_for

from ..case import Stage, Wrong, timed_case, verdict
from ..steering import LIMIT_W, batteries, limit

BATTERY, SITE, SITE_W = 20, 21, 8_000


def keeps_limit_after(stage: Stage, event: Callable[[Deployment, Fleet], None], wait_s: int = 14) -> Wrong | None:
    cluster, fleet = stage.started([24], appliances=batteries(20))
    fleet.appliances.update({site: Appliance(SITE_W, 0, 0) for site in (SITE, SITE + 1)})
    cluster.order("setpoint", "all", "--activation=-1", "--for-s", "600")
    limit(cluster, fleet)
    # Only a device that greets from now on gets a short ticket.
    fleet.switch_on([BATTERY])
    ports = cluster.gateway_ports()
    fleet.delay_s = lambda device, port: None if device == SITE and port in ports else 0
    fleet.switch_on([SITE])
    time.sleep(4)
    fleet.switch_off([SITE])

    def load_w() -> float:
        return fleet.load_w() + SITE_W

    time.sleep(14)
    wait_for("the limit", lambda: 0.9 * LIMIT_W < load_w() <= LIMIT_W, 5)
    if not stage.control:
        event(cluster, fleet)
    time.sleep(wait_s)
    load = Trace(load_w, 6)
    over_s, most = load.seconds_with(lambda watts: watts > 1.05 * LIMIT_W), max(load.values) / LIMIT_W
    return verdict(over_s < 1, f"the feeder was over its limit for {over_s:.1f} of 6 s, at up to {most:.0%}")


@timed_case
def unseen_load_erased_by_another(stage: Stage) -> Wrong | None:
    """One battery is switched off, and its ticket ends."""
    return keeps_limit_after(stage, lambda _, fleet: fleet.switch_off([BATTERY]))


@timed_case
def unseen_load_erased_by_newcomer(stage: Stage) -> Wrong | None:
    """A second site is switched on."""
    return keeps_limit_after(stage, lambda _, fleet: fleet.switch_on([SITE + 1]))
