"""A running battery is moved off a feeder that a setpoint holds at its limit of 20 kW, and follows at once.

Then a site of 8 kW that has reached only relays goes offline. The limit must allow for it. Control: nobody is moved.
"""

import time

from harness import Appliance, Deployment, Fleet, Trace

from ..case import Stage, Wrong, timed_case, verdict
from ..steering import LIMIT_W, batteries, limit

SITE, SITE_W = 100, 8_000


def pushed_feeder(stage: Stage) -> tuple[Deployment, Fleet]:
    cluster, fleet = stage.started([20, 1], appliances=batteries(20))
    cluster.order("setpoint", "all", "--activation=-1", "--for-s", "600")
    limit(cluster, fleet)
    return cluster, fleet


def lose_unseen_site(cluster: Deployment, fleet: Fleet) -> None:
    """It is enrolled beside a device that stays off, reaches no gateway, and goes offline. Its ticket ends."""
    cluster.enrol([SITE, SITE + 1], 0, 0)
    fleet.appliances[SITE], ports = Appliance(SITE_W, 0, 0), cluster.gateway_ports()
    fleet.delay_s = lambda device, port: None if device == SITE and port in ports else 0
    fleet.switch_on([SITE])
    time.sleep(6)
    fleet.switch_off([SITE])
    time.sleep(14)


@timed_case
def move_hides_unseen_load(stage: Stage) -> Wrong | None:
    cluster, fleet = pushed_feeder(stage)
    if not stage.control:
        cluster.enrol([0], 1, 0, "move")
    time.sleep(8)
    lose_unseen_site(cluster, fleet)
    load = Trace(lambda: fleet.load_w() + SITE_W, 6)
    over_s, most = load.seconds_with(lambda watts: watts > 1.05 * LIMIT_W), max(load.values) / LIMIT_W
    return verdict(over_s < 1, f"the feeder was over its limit for {over_s:.1f} of 6 s, at up to {most:.0%}")
