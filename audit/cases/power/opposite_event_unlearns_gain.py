"""A dispatch that has been corrected for weak devices must be met again after a swing of the frequency.

30 batteries discharge with 70% of their claim, and charge with all. 40 s into a dispatch of 20 kW, the frequency is
50.15 Hz for 6 s. The control leaves that swing out.
"""

import time

from ..case import Stage, Wrong, need, timed_case, verdict
from ..dispatch import dispatch
from .appliances import Weak, running, usual


@timed_case
def opposite_event_unlearns_gain(stage: Stage) -> Wrong | None:
    cluster, fleet = running(stage, [30], [Weak(up=0.7) for _ in range(30)])
    dispatch(cluster, 20_000)
    time.sleep(38)
    need(
        abs((before_w := usual(fleet.given_w)) / 20_000 - 1) < 0.05,
        f"the dispatch gets {before_w:.0f} W before the swing",
    )
    fleet.set_hz(50.0 if stage.control else 50.15)
    time.sleep(6)
    fleet.set_hz(50.0)
    time.sleep(40)
    after_w = usual(fleet.given_w)
    evidence = f"a dispatch of 20000 W got {before_w:.0f} W before the swing, and {after_w:.0f} W 40 s after it"
    return verdict(
        abs(after_w / 20_000 - 1) < 0.05, f"{evidence}; missed: {cluster.get('/v1/regions/0')['dispatch_missed']}"
    )
