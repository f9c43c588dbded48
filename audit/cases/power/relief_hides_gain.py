"""A dispatch must be met although a feeder is relieved by about as much the other way.

All batteries give 80% of what they claim. In the control no feeder is relieved.
"""

from ..answers.weak_relief_counts_as_missed import dispatched_beside_relief
from ..case import Stage, Wrong, timed_case, verdict


@timed_case
def relief_hides_gain(stage: Stage) -> Wrong | None:
    cluster, added_w = dispatched_beside_relief(stage, -15_000)
    is_marked = cluster.get("/v1/regions/0")["dispatch_missed"]
    return verdict(
        abs(added_w + 15_000) < 750,
        f"after 20 s, a dispatch of -15000 W adds {added_w:.0f} W, and dispatch_missed is {is_marked}",
    )
