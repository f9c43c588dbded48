"""When the clocks go back, the repeated hour's rows, given twice and in order, must be booked in that order or refused.

The row for the rest of the day stands above them. In the control it stands below.
"""

from datetime import date, timedelta

from ..case import Stage, Wrong, case, verdict
from ..market import load, shown, trading


@case
def repeated_hour_swapped(stage: Stage) -> Wrong | None:
    cluster, fleet = trading(stage)
    days = (date.today() + timedelta(ahead) for ahead in range(2, 380))
    day = next(it for it in days if it.month == 10 and it.day > 24 and it.weekday() == 6)
    night, rest = [f"0,fcr_n,{day} 02:00,03:00,{mw}" for mw in (0.01, 0.05)], [f"0,fcr_n,{day} 03:00,24:00,0.03"]
    done = load(
        cluster,
        ["region,product,from,until,mw", *(night + rest if stage.control else rest + night)],
        "--zone",
        "Europe/Oslo",
    )
    if done.code:
        return verdict(not stage.control, f"refused: {done.said}")
    booked = [(row["from"][11:16], row["mw"]) for row in shown(cluster)][:2]
    return verdict(
        booked == [("00:00", "0.01"), ("01:00", "0.05")],
        f"0.01 MW and then 0.05 MW were sold; in UTC, the cluster has {booked}",
    )
