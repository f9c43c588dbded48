"""The settlement must not show megawatts as sold in a quarter in which none were.

One quarter of FCR-D is sold, and the minutes around its end are exported. The control exports only the sold minute.
"""

import time

from ..case import Stage, Wrong, case, need, verdict
from ..market import QUARTER, now_s, sell, settlement, trading, utc


@case
def unsold_quarter_settled(stage: Stage) -> Wrong | None:
    cluster, fleet = trading(stage, second=QUARTER - 35)
    need(now_s(cluster) % QUARTER > 800, "the start took too long")
    end = now_s(cluster) // QUARTER * QUARTER + QUARTER
    sell(cluster, "fcr_d_up", 0.06, quarters=1)
    time.sleep(end + (2 if stage.control else 62) - now_s(cluster))
    rows = settlement(
        cluster, "--from", utc(end - 60), "--to", utc(end if stage.control else end + 60), "--allow-missing"
    )
    need(rows, "the export is empty")
    unsold = [it for it in rows if it["start"][:19] >= utc(end)[:19] and float(it["committed_mw"]) > 0]
    return verdict(not unsold, f"rows of the unsold quarter: {unsold}")
