"""A schedule with commas between its fields has `0,05` MW typed into it, before an empty note.

It must be booked as 0.05 MW, or refused. The control has the number in quotation marks.
"""

from datetime import UTC, datetime, timedelta

from ..case import Stage, Wrong, case, verdict
from ..market import load, shown


@case
def decimal_comma_spills_into_note(stage: Stage) -> Wrong | None:
    cluster, _ = stage.started([20])
    day, mw = datetime.now(UTC).date() + timedelta(2), '"0,05"' if stage.control else "0,05"
    _, said = load(cluster, ["region,product,from,until,mw,note", f"0,fcr_n,{day} 08:00,12:00,{mw},"], "--zone", "UTC")
    booked = [(it["product"], it["mw"]) for it in shown(cluster)]
    is_refused = not booked and "line 2" in said and not stage.control
    return verdict(is_refused or booked == [("fcr_n", "0.05")], f"{mw} MW of fcr_n is booked as {booked}: {said!r}")
