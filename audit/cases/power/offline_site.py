"""A site that draws 12 kW goes offline, on a feeder of 20 kW that a setpoint holds at its limit."""

import time

from harness import Appliance, Deployment, Fleet, Trace, wait_for

from ..case import Stage, Wrong, verdict
from ..steering import LIMIT_W, batteries, limit

SITE_W = 12_000


def site_offline_for(stage: Stage, seconds: int, short_ticket: bool = False) -> tuple[Deployment, Fleet]:
    """The site gets a short ticket if it starts only once the feeder has its limit."""
    site = Appliance(SITE_W, 0, 0)
    cluster, fleet = stage.started([21], appliances=batteries(20) + ([] if short_ticket else [site]))
    limit(cluster, fleet)
    cluster.order("setpoint", "all", "--activation=-1", "--for-s", "600")
    if short_ticket:
        fleet.appliances[20] = site
        fleet.switch_on([20])
    fleet.collect(25)
    fleet.switch_off([20])
    time.sleep(seconds)
    wait_for("the limit", lambda: 0.9 * LIMIT_W < fleet.load_w() + SITE_W <= LIMIT_W, 10)
    return cluster, fleet


def keeps_limit(fleet: Fleet, seconds: int) -> Wrong | None:
    load = Trace(lambda: fleet.load_w() + SITE_W, seconds)
    over_s, most = load.seconds_with(lambda watts: watts > 1.05 * LIMIT_W), max(load.values) / LIMIT_W
    return verdict(over_s < 1, f"the feeder was over its limit for {over_s:.1f} of {seconds} s, at up to {most:.0%}")
