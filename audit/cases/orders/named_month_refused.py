"""`schedule load` must take a date such as `15 Jan 2027`, as spreadsheets write it. The control has `2027-01-15`."""

import time

from ..case import Stage, Wrong, case, verdict
from ..market import load, now_s, shown, trading


@case
def named_month_refused(stage: Stage) -> Wrong | None:
    cluster, _ = trading(stage, [4])
    day = time.gmtime(now_s(cluster) + 2 * 86_400)
    plain = time.strftime("%Y-%m-%d", day)
    date = plain if stage.control else time.strftime("%d %b %Y", day)
    done = load(cluster, ["region,product,date,from,mw", f"0,fcr_n,{date},12:15,0.001"], "--zone", "UTC")
    booked = [it["from"] for it in shown(cluster)]
    return verdict(
        done.code == 0 and len(booked) == 1 and booked[0].startswith(plain),
        f"with the date {date}, load exits {done.code} and books {booked}: {done.said.rpartition('sold.csv')[2]}",
    )
