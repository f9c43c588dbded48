"""60 batteries give a dispatch of 100 kW.

600,000 devices are enrolled on new feeders, ahead of their roll-out. The 60 are far more than the quorum of 16. They
must stay under control, or the enrolment must be refused.
"""

import time

from harness import Trace, wait_for
from harness.tools import attempt

from ..case import Stage, Wrong, timed_case, verdict


@timed_case
def large_enrolment_ends_control(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([60])
    cluster.order("dispatch", "0", "--mw", "0.1", "--for-s", "600")
    wait_for("the dispatch", lambda: fleet.given_w() > 95_000)
    rows = cluster.enrolment(f"{100 + n},{1 + n // 5000},0,enrol" for n in range(600 if stage.control else 600_000))
    code, said = attempt(cluster, "enrol", rows)
    time.sleep(30)
    given = Trace(fleet.given_w, 40)
    short_s = given.seconds_with(lambda watts: watts < 80_000)
    return verdict(
        short_s < 3,
        f"`enrol` exited {code}; the dispatch of 100 kW was then short for {short_s:.0f} of 40 s, and ends at "
        f"{given.values[-1]:.0f} W, with {fleet.orders().count(None)} of 60 devices on their default",
    )
