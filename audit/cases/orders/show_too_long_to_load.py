"""`schedule load` must take what `schedule show` prints.

12 regions sell 5 products by the quarter, in a file for each of 7 days. The control has 2 days.
"""

from ..case import Stage, Wrong, case, need, verdict
from ..market import QUARTER, load, now_s, trading, utc


@case
def show_too_long_to_load(stage: Stage) -> Wrong | None:
    cluster, fleet = trading(stage, [4] * 12, 12)
    first = now_s(cluster) // QUARTER * QUARTER + 3600
    for day in range(2 if stage.control else 7):
        rows = [
            f"{id},{product},{utc(first + 86400 * day + QUARTER * quarter)},{0.001 * (1 + quarter % 2)}"
            for id in range(12)
            for product in ["fcr_n", "fcr_d_up", "fcr_d_down", "afrr_up", "afrr_down"]
            for quarter in range(96)
        ]
        done = load(cluster, ["region,product,from,mw", *rows])
        need(done.code == 0, done.said)
    lines = cluster.cli("schedule", "show").splitlines()
    done = load(cluster, lines)
    return verdict(
        done.code == 0,
        f"show printed {len(lines) - 1} rows; load exited {done.code}: {done.said.rpartition('sold.csv: ')[2]}",
    )
