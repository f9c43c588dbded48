"""40 batteries give a dispatch of 60 kW. A new feeder is enrolled, with 40 devices that are not installed yet.

The dispatch must go on. In the control, the same devices are enrolled on an old feeder.
"""

from harness import Trace, wait_for

from ..case import Stage, Wrong, timed_case, verdict
from ..steering import dispatch

ASKED_W = 60_000


@timed_case
def new_feeder_dips_dispatch(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.settled([20, 20])
    dispatch(cluster, ASKED_W)
    wait_for("the dispatch", lambda: fleet.given_w() > 0.98 * ASKED_W)
    cluster.enrol(list(range(100, 140)), 1 if stage.control else 2, 0)
    given = Trace(fleet.given_w, 5)
    short_s = given.seconds_with(lambda watts: watts < 0.9 * ASKED_W)
    return verdict(short_s < 0.5, f"the dispatch was short for {short_s:.1f} s, at {min(given.values) / ASKED_W:.0%}")
