"""An export's --to is 10 s ahead of the cluster's time, as when the caller's clock is fast.

The next export starts at that --to. Together they must have every window, unless the first fails or warns.
"""

import csv
import time

from harness.api import now_ms
from harness.tools import attempt

from ..case import Stage, Wrong, case, need, verdict


@case
def export_stops_short_of_to(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([20])
    start = now_ms(cluster) // 200 * 200
    time.sleep(17 if stage.control else 5)
    rows = 0
    for first, last in (start, start + 15_000), (start + 15_000, start + 20_000):
        code, said = attempt(
            cluster, "export", "windows", "--from", first, "--to", last, "--out", stage.folder / "windows.csv"
        )
        if code or "warning" in said.lower():
            need(not stage.control and first == start, said)
            return verdict(True, f"the export says so: {said}")
        rows += len(list(csv.DictReader((stage.folder / "windows.csv").open())))
        time.sleep(max(0, start + 21_000 - now_ms(cluster)) / 1000)
    return verdict(rows == 100, f"two adjoining exports exited 0 without a warning, and have {rows} of 100 windows")
