"""Rows that name only days must be booked for those days, or refused. The control writes 00:00 to 24:00."""

from datetime import UTC, datetime, timedelta

from ..case import Stage, Wrong, case, verdict
from ..market import load


@case
def whole_day_books_one_quarter(stage: Stage) -> Wrong | None:
    cluster, _ = stage.started([20])
    head, times = ("from,until", " 00:00,24:00") if stage.control else ("from", "")
    rows = [f"0,FCR-N,{datetime.now(UTC).date() + timedelta(days)}{times},0.004" for days in (2, 3, 4)]
    _, said = load(cluster, [f"region,product,{head},mw", *rows], "--zone", "UTC")
    hours = sum(it["until"] - it["from"] for it in cluster.get("/v1/schedule")["commitments"]) / 3_600_000
    is_refused = hours == 0 and "no time of day" in said and not stage.control
    return verdict(hours == 72 or is_refused, f"{hours} of 72 hours are booked: {said}")
