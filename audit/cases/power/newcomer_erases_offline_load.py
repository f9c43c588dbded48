"""A site of 8 kW is offline, on a feeder of 20 kW that a setpoint holds at its limit. The aggregators then die.

A second site of 8 kW is switched on. The limit must allow for both. Control: the aggregators run on.
"""

import time
from signal import SIGKILL

from harness import Appliance, Trace, wait_for

from ..case import Stage, Wrong, timed_case, verdict
from ..steering import LIMIT_W, batteries, limit

SITE_W = 8_000


@timed_case
def newcomer_erases_offline_load(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([22], appliances=batteries(20))
    fleet.appliances.update({site: Appliance(SITE_W, 0, 0) for site in (20, 21)})
    limit(cluster, fleet)
    cluster.order("setpoint", "all", "--activation=-1", "--for-s", "600")
    fleet.switch_on([20])  # It gets a short ticket.
    fleet.collect(25)
    fleet.switch_off([20])

    def load_w() -> float:
        return fleet.load_w() + SITE_W

    time.sleep(15)
    wait_for("the limit", lambda: 0.9 * LIMIT_W < load_w() <= LIMIT_W, 10)
    if not stage.control:
        cluster.end_nodes(SIGKILL, *cluster.named("aggregator"))
    time.sleep(4)
    fleet.switch_on([21])
    time.sleep(4)
    load = Trace(load_w, 10)
    over_s = load.seconds_with(lambda watts: watts > 1.05 * LIMIT_W)
    return verdict(
        over_s < 1, f"the feeder was over its limit for {over_s:.1f} of 10 s, at up to {max(load.values) / LIMIT_W:.0%}"
    )
