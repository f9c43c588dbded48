"""Six of a feeder's 20 batteries are switched off, so the region's other 30 give its dispatch of 30 kW.

The controller then crashes. Its successor must go on without a step. In the control no battery is switched off.
"""

import time
from signal import SIGKILL

from harness import Trace

from ..case import Stage, Wrong, need, timed_case, verdict
from ..steering import dispatch, mean_given_w

ASKED_W = 30_000


@timed_case
def spared_feeder_overshoots_at_takeover(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.settled([20, 30])
    fleet.switch_off([] if stage.control else range(6))
    dispatch(cluster, ASKED_W)
    time.sleep(8)
    need(abs(mean_given_w(fleet) - ASKED_W) < 0.05 * ASKED_W, "the dispatch was not met")
    cluster.end_nodes(SIGKILL, f"controller:{cluster.status()['regions'][0]['controller']}")
    given = Trace(fleet.given_w, 4)
    over_s = given.seconds_with(lambda watts: watts > 1.1 * ASKED_W)
    return verdict(over_s == 0, f"the dispatch was exceeded for {over_s:.1f} s, at {max(given.values) / ASKED_W:.0%}")
