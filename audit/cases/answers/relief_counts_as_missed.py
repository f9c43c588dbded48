"""A dispatch that is given in full is not marked as missed because a feeder is relieved beside it."""

from harness import Appliance, Trace

from ..case import NoVerdict, Stage, Wrong, timed_case
from ..dispatch import dispatch, limit, usual_w


@timed_case
def relief_counts_as_missed(stage: Stage) -> Wrong | None:
    """One of two feeders would draw 30 kW, and has a limit of 20 kW. The region gets a dispatch of 15 kW."""
    cluster, fleet = stage.started([15, 15], appliances=[Appliance(2_000) for _ in range(30)])
    if not stage.control:
        limit(cluster, 20_000, 0)
    relief_w = usual_w(fleet)
    dispatch(cluster, 15_000)
    fleet.collect(15)
    added_w = usual_w(fleet) - relief_w
    if abs(added_w - 15_000) > 500:
        raise NoVerdict(f"the dispatch of 15000 W added {added_w:.0f} W")
    marks = Trace(lambda: cluster.get("/v1/regions/0")["dispatch_missed"], 3)
    marked_s = marks.seconds_with(bool)
    evidence = f"a dispatch of 15000 W adds {added_w:.0f} W to {relief_w:.0f} W of relief"
    return Wrong(f"{evidence}, and was marked as missed for {marked_s:.1f} s of 3") if marked_s > 1 else None
