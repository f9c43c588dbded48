"""A dispatch that is a fifth short must be marked as missed, also while a feeder is relieved the other way.

All batteries give 80% of what they claim. In the control no feeder is relieved.
"""

from ..case import Stage, Wrong, timed_case, verdict
from .weak_relief_counts_as_missed import dispatched_beside_relief


@timed_case
def weak_relief_hides_a_miss(stage: Stage) -> Wrong | None:
    cluster, added_w = dispatched_beside_relief(stage, -15_000)
    region = cluster.get("/v1/regions/0")
    return verdict(
        abs(added_w + 15_000) < 750 or region["dispatch_missed"],
        f"a dispatch of -15000 W adds {added_w:.0f} W; dispatch_missed is {region['dispatch_missed']}, "
        f"and dispatch_unconfirmed {region.get('dispatch_unconfirmed')}",
    )
