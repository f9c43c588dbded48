"""A schedule's further columns say when or how a product is sold.

It must be booked so, or be refused, or get a warning. The control says the same with the documented columns.
"""

from ..case import Stage, Wrong, case, need, verdict
from ..market import load, now_s, order, shown, trading, utc


@case
def ignored_schedule_columns(stage: Stage) -> Wrong | None:
    cluster, fleet = trading(stage)
    day = utc(now_s(cluster) + 86400)[:10]
    # The columns and values of the file, those of the control, the column at stake, and what must be booked.
    FILES = [
        (
            "from,duration_min",
            f"{day} 18:00,60",
            "from,until",
            f"{day} 18:00,19:00",
            "duration_min",
            "until",
            f"{day}T19:00+00:00",
        ),
        ("from,trigger", f"{day} 18:00,49.5", "from,trigger_hz", f"{day} 18:00,49.5", "trigger", "trigger_hz", "49.5"),
        ("from,hold", f"{day} 18:00,5", "from,hold_s", f"{day} 18:00,5", "hold", "hold_s", "5"),
    ]
    wrong = []
    for *forms, column, field, meant in FILES:
        names, values = forms[2:] if stage.control else forms[:2]
        order(cluster, "schedule", "clear", 0)
        done = load(cluster, [f"region,product,mw,{names}", f"0,ffr,0.05,{values}"], "--zone", "UTC")
        need(done.code == 0 or not stage.control, done.said)
        if done.code == 0 and column not in done.said and (booked := shown(cluster)[0][field]) != meant:
            wrong.append(f"`{column}` gave {field} {booked.removeprefix(day)}, not {meant.removeprefix(day)}")
    return verdict(not wrong, f"silently misread: {'; '.join(wrong) or 'none'}")
