"""The controller dies while a product is sold. The settlement and the report must name the gap, in their files.

The control has no death, and then neither file may name one.
"""

import time

from harness.tools import attempt

from ..case import Stage, Wrong, case, need, verdict
from ..market import now_s, sell, settlement, trading, utc


@case
def evidence_forgets_its_gaps(stage: Stage) -> Wrong | None:
    cluster, fleet = trading(stage, second=100)
    sell(cluster, "fcr_d_up", 0.06)
    start = now_s(cluster) // 60 * 60 + 60
    time.sleep(start + 5 - now_s(cluster))
    if not stage.control:
        cluster.running[cluster.lease_holder()].kill()
    times = "--from", utc(start), "--to", utc(start + 60), "--allow-missing"
    rows = settlement(cluster, *times)
    need(rows, "the export is empty")
    code, said = attempt(cluster, "report", "--products", *times, "--out", page := stage.folder / "report.html")
    need(code == 0, said)
    named = {
        "the row's seconds": float(rows[0].get("unlogged_s", 0)) > 0,
        "the table": "commands_missing" in rows[-1].get("caveats", ""),
        "the page": "commands may be missing" in page.read_text(),
    }
    return verdict(set(named.values()) == {not stage.control}, f"whether each names a gap: {named}")
