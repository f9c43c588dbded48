"""A third of 40 batteries get no commands, and the others make up for them in a dispatch of 40 kW.

Their gateway then crashes, and starts again at once. The dispatch must go on. In the control the gateway runs on.
"""

import time
from signal import SIGKILL

from harness import Trace, wait_for

from ..case import Stage, Wrong, timed_case, verdict
from ..steering import dispatch, owner

ASKED_W = 40_000


@timed_case
def gateway_restart_forgets_deaf_devices(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.settled([40])
    dispatch(cluster, ASKED_W)
    fleet.deaf = set(range(0, 40, 3))
    time.sleep(6)
    wait_for("the dispatch", lambda: fleet.given_w() > 0.98 * ASKED_W)
    if not stage.control:
        cluster.end_nodes(SIGKILL, gateway := owner(cluster, fleet, 1))
        cluster.start_nodes(gateway)
    given = Trace(fleet.given_w, 12)
    short_s = given.seconds_with(lambda watts: watts < 0.9 * ASKED_W)
    return verdict(short_s < 1, f"the dispatch was short for {short_s:.1f} s, at {min(given.values) / ASKED_W:.0%}")
