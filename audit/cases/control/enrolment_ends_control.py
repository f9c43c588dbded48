"""Batteries give a dispatch, and more devices are enrolled on new feeders, ahead of their roll-out.

The batteries must stay under control, or the enrolment must be refused.
"""

import time

from harness import Trace, wait_for
from harness.tools import attempt

from ..case import Stage, Wrong, timed_case, verdict
from ..steering import dispatch


@timed_case
def enrolment_ends_control(stage: Stage) -> Wrong | None:
    return enrol_beside(stage, running=12, watts=20_000, new=2 if stage.control else 20, wait_s=10)


@timed_case
def large_enrolment_ends_control(stage: Stage) -> Wrong | None:
    """The 60 are far more than the quorum of 16."""
    return enrol_beside(stage, running=60, watts=100_000, new=600 if stage.control else 600_000, wait_s=30)


def enrol_beside(stage: Stage, running: int, watts: int, new: int, wait_s: int) -> Wrong | None:
    cluster, fleet = stage.started([running])
    dispatch(cluster, watts)
    wait_for("the dispatch", lambda: fleet.given_w() > 0.95 * watts)
    code = attempt(cluster, "enrol", cluster.enrolment(f"{100 + n},{1 + n // 5000},0,enrol" for n in range(new))).code
    time.sleep(wait_s)
    given = Trace(fleet.given_w, 40)
    short_s = given.seconds_with(lambda it: it < 0.8 * watts)
    return verdict(
        short_s < 3,
        f"`enrol` exited {code}; the dispatch of {watts} W was then short for {short_s:.0f} of 40 s, and ends at "
        f"{given.values[-1]:.0f} W, with {fleet.orders().count(None)} of {running} devices on their default",
    )
