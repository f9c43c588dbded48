"""Devices that are heard and get no commands must lose their part of a dispatch, whatever their meters.

Of 40 batteries with meters of 2.5 s, 16 hear no command. In the control the meters take 1 s.
"""

import time

from ..case import Stage, Wrong, timed_case, verdict
from ..dispatch import dispatch
from .appliances import SlowlyMetered, running, usual


@timed_case
def deaf_slow_meters_keep_dispatch_short(stage: Stage) -> Wrong | None:
    cluster, fleet = running(stage, [20, 20], [SlowlyMetered(gap_s=1.0 if stage.control else 2.5) for _ in range(40)])
    fleet.deaf = {id for id in range(40) if id % 5 < 2}
    time.sleep(8)
    dispatch(cluster, 40_000)
    time.sleep(25)
    given_w, shown = usual(fleet.given_w, 10), cluster.get("/v1/regions/0")
    evidence = (
        f"from 25 to 35 s a dispatch of 40000 W gets {given_w:.0f} W; "
        f"the reserve is {shown['reserve_up_w']} W of a true 72000"
    )
    return verdict(
        abs(given_w / 40_000 - 1) < 0.05,
        f"{evidence}; missed: {shown['dispatch_missed']}, unconfirmed: {shown['dispatch_unconfirmed']}",
    )
