"""Four of a feeder's 20 batteries reach only their relays. Four others are moved to another feeder, and follow.

The rest want 80% of the limit, so nobody may be curtailed. Control: all reach their gateway.
"""

import statistics
import time

from harness import Trace

from ..case import Stage, Wrong, case, verdict
from ..steering import LIMIT_W, batteries, limit

UNACKED, MOVED = range(4), range(4, 8)


@case
def move_curtails_beside_unacked(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([20, 1], appliances=batteries(8, 2_500) + batteries(12, 500))
    limit(cluster, fleet)
    ports = set() if stage.control else cluster.gateway_ports()
    fleet.delay_s = lambda device, port: None if device in UNACKED and port in ports else 0
    time.sleep(6)
    cluster.enrol(list(MOVED), 1, 0, "move")
    time.sleep(15)
    share = statistics.median(Trace(fleet.load_w, 4).values) / LIMIT_W
    return verdict(share > 0.78, f"17 s after the move, a feeder that wants 80% of its limit draws {share:.0%}")
