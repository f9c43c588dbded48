"""Settlement files of adjoining ranges must not both have the same energy.

`--from -2m --to -1m` and `--from -1m` are exported one right after the other. The control gives the same ranges as
fixed times.
"""

import time

from harness.tools import Row

from ..case import Stage, Wrong, case, need, verdict
from ..market import now_s, sell, settlement, trading, utc


@case
def quarter_billed_twice(stage: Stage) -> Wrong | None:
    cluster, fleet = trading(stage, second=30)
    sell(cluster, "fcr_n", 0.06)
    fleet.set_hz(49.85)
    time.sleep(125 - now_s(cluster) % 60)
    at = int(now_s(cluster))
    if stage.control:
        ranges = [["--from", utc(at - 120), "--to", utc(at - 60)], ["--from", utc(at - 60), "--to", utc(at)]]
    else:
        ranges = [["--from", "-2m", "--to", "-1m"], ["--from", "-1m"]]
    earlier, later = [settlement(cluster, *it, "--allow-missing") for it in ranges]
    need(earlier and later, "an export is empty")

    def words(row: Row) -> str:
        return f"{row['start'][11:19]} to {row['end'][11:19]} with {1e3 * float(row['asked_up_mwh']):.3f} kWh"

    return verdict(
        earlier[-1]["end"] == later[0]["start"],
        f"the earlier file has {words(earlier[-1])}, and the later {words(later[0])}",
    )
