"""A region of two feeders answers 49.91 Hz with its droop. All devices of one feeder are revoked.

The others must go on giving the droop's share of their headroom. In the control the feeder has a limit of its own.
"""

import statistics
import time

from harness import Deployment, Fleet, Trace

from ..case import Stage, Wrong, need, timed_case, verdict
from ..dispatch import limit

DUE_W = 60_000 * 70 / 180


def share_of_one_feeder(cluster: Deployment, fleet: Fleet) -> Wrong | None:
    time.sleep(14)
    given_w = statistics.median(Trace(fleet.given_w, 5).values)
    asked_w = cluster.get("/v1/regions/0")["asked_w"]
    return verdict(
        abs(given_w / DUE_W - 1) < 0.1,
        f"from 14 to 19 s later it gives {given_w:.0f} W, and {asked_w} W are asked",
    )


@timed_case
def revoked_feeder_doubles_response(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.settled([20, 20])
    if stage.control:
        limit(cluster, 200_000, 1)
    fleet.set_hz(49.91)
    time.sleep(2)
    need(abs(fleet.given_w() / DUE_W - 2) < 0.2, f"at first it gives {fleet.given_w():.0f} W")
    cluster.enrol(list(range(20, 40)), 1, 0, "revoke")
    return share_of_one_feeder(cluster, fleet)
