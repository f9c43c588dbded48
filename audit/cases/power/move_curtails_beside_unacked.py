"""Four of a feeder's 20 batteries don't reach their gateway. Four others are moved to another feeder, and follow.

The feeder then wants 80% of the limit, so nobody may be curtailed. Control: all reach their gateway.
"""

import statistics
import time

from harness import Deployment, Fleet, Trace

from ..case import Stage, Wrong, timed_case, verdict
from ..steering import LIMIT_W, batteries, limit

UNHEARD, MOVED = range(4), range(4, 8)


def limited_feeder(stage: Stage) -> tuple[Deployment, Fleet]:
    cluster, fleet = stage.started([20, 1], appliances=batteries(8, 2_500) + batteries(12, 500))
    limit(cluster, fleet)
    return cluster, fleet


def is_left_alone(cluster: Deployment, fleet: Fleet) -> Wrong | None:
    time.sleep(6)
    cluster.enrol(list(MOVED), 1, 0, "move")
    time.sleep(15)
    offline_w = sum(fleet.appliances[it].baseline_w for it in UNHEARD if it not in fleet.devices)
    share = (statistics.median(Trace(fleet.load_w, 4).values) + offline_w) / LIMIT_W
    return verdict(share > 0.78, f"17 s after the move, a feeder that wants 80% of its limit draws {share:.0%}")


@timed_case
def move_curtails_beside_unacked(stage: Stage) -> Wrong | None:
    """They reach their relays."""
    cluster, fleet = limited_feeder(stage)
    ports = set() if stage.control else cluster.gateway_ports()
    fleet.delay_s = lambda device, port: None if device in UNHEARD and port in ports else 0
    return is_left_alone(cluster, fleet)


@timed_case
def move_curtails_beside_offline(stage: Stage) -> Wrong | None:
    """They are offline, and draw what they last drew."""
    cluster, fleet = limited_feeder(stage)
    if not stage.control:
        fleet.switch_off(UNHEARD)
    return is_left_alone(cluster, fleet)
