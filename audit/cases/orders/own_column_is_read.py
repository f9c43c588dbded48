"""A schedule's column whose heading starts with # is the user's own, and must change nothing that is booked.

Nor is a price under `€/MW` the megawatts. In the control these columns have other headings.
"""

from datetime import UTC, datetime, timedelta

from ..case import Stage, Wrong, case, verdict
from ..market import load, shown


@case
def own_column_is_read(stage: Stage) -> Wrong | None:
    cluster, _ = stage.started([20])
    day, wrong = datetime.now(UTC).date() + timedelta(2), []
    hold, offered, price = ("# asked", "# offered", "price") if stage.control else ("# hold_s", "# MW", "€/MW")
    for header, row, may_be_refused in [
        (f"mw,{hold}", "0.01,5", False),
        (f"mw,{offered}", "0.01,0.02", False),
        (f"volume,{price}", "0.01,14.5", True),
    ]:
        cluster.order("schedule", "clear", "0")
        lines = [f"region,product,from,{header}", f"0,ffr,{day} 08:00,{row}"]
        code, said = load(cluster, lines, "--zone", "UTC", *["--force"] * may_be_refused)
        booked = [(it["mw"], it["hold_s"]) for it in shown(cluster)]
        if booked != [("0.01", "30")] and not (code and may_be_refused):
            wrong.append(f"`{header}` over `{row}`: {booked or said}")
    return verdict(not wrong, f"misread, with the MW and hold booked: {wrong}")
