"""What devices give against a dispatch's direction must not enlarge the dispatch.

30 batteries discharge with all that they claim, and charge with 67%. 5 s into a dispatch of 20 kW, the frequency is
50.15 Hz for 6 s. The control leaves that swing out.
"""

import time

from harness import Trace

from ..case import Stage, Wrong, timed_case, verdict
from ..dispatch import dispatch
from .appliances import Weak, running


@timed_case
def opposite_event_overshoots_dispatch(stage: Stage) -> Wrong | None:
    cluster, fleet = running(stage, [30], [Weak(down=0.67) for _ in range(30)])
    dispatch(cluster, 20_000)
    time.sleep(5)
    fleet.set_hz(50.0 if stage.control else 50.15)
    time.sleep(6)
    fleet.set_hz(50.0)
    given = Trace(fleet.given_w, 10)
    over_s = given.seconds_with(lambda watts: watts > 28_000)
    return verdict(
        over_s < 0.2,
        (f"back at 50 Hz, a dispatch of 20000 W got {max(given.values):.0f} W, and over 140% for {over_s:.1f} s"),
    )
