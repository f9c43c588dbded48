"""A schedule's row names its quarter of an hour as a span, after a T. In the control it names only the start."""

from datetime import UTC, datetime, timedelta

from ..case import Stage, Wrong, case, verdict
from ..market import load, shown


@case
def morning_span_read_as_offset(stage: Stage) -> Wrong | None:
    cluster, _ = stage.started([20])
    day, end = datetime.now(UTC).date() + timedelta(2), "" if stage.control else "-08:15"
    _, said = load(cluster, ["region,product,from,mw", f"0,fcr_n,{day}T08:00{end},0.01"], "--zone", "UTC")
    starts = [it["from"][11:16] for it in shown(cluster)]
    is_refused = not starts and "line 2" in said and not stage.control
    return verdict(is_refused or starts == ["08:00"], f"T08:00{end} in UTC is booked from {starts}")
