"""A row that can be read in two ways must be refused. The control writes the same rows plainly."""

from datetime import UTC, datetime, timedelta

from ..case import Stage, Wrong, case
from ..market import load, shown


@case
def ambiguous_schedule_is_booked(stage: Stage) -> Wrong | None:
    cluster, _ = stage.started([20])
    day = datetime.now(UTC).date() + timedelta(2)
    mw, end = ("1200", "") if stage.control else ("1,200", "-09:00")
    for lines in (
        ["region;product;from;mw", f"0;fcr_n;{day} 08:00;{mw}"],
        ["region,product,from,mw", f"0,fcr_n,{day}T08:00{end},1200"],
    ):
        code, said = load(cluster, lines, "--zone", "UTC", "--force")
        booked = [(it["from"][11:16], it["mw"]) for it in shown(cluster)]
        if not (booked == [("08:00", "1200")] if stage.control else code == 2 and "line 2" in said and not booked):
            return Wrong(f"{lines[1]} exits {code}, and books {booked}")
        cluster.order("schedule", "clear", "0")
    return None
