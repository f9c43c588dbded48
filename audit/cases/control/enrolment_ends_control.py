"""12 batteries give a dispatch of 20 kW.

20 more are enrolled on a new feeder, and are not switched on yet. The 12 must stay under control, or the enrolment must
be refused.
"""

import time

from harness import Trace, wait_for
from harness.tools import attempt

from ..case import Stage, Wrong, timed_case, verdict


@timed_case
def enrolment_ends_control(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([12])
    cluster.order("dispatch", "0", "--mw", "0.02", "--for-s", "600")
    wait_for("the dispatch", lambda: fleet.given_w() > 19_000)
    rows = cluster.enrolment(f"{100 + n},1,0,enrol" for n in range(2 if stage.control else 20))
    code, said = attempt(cluster, "enrol", rows)
    time.sleep(10)
    given = Trace(fleet.given_w, 40)
    short_s = given.seconds_with(lambda watts: watts < 16_000)
    return verdict(
        short_s < 3,
        f"`enrol` exited {code}; the dispatch of 20 kW was then short for {short_s:.0f} of 40 s, and ends at "
        f"{given.values[-1]:.0f} W, with {fleet.orders().count(None)} of 12 devices on their default",
    )
