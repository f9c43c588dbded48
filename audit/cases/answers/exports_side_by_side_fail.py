"""A healthy cluster has 13 regions and 240,000 enrolled devices.

A job exports each region's readings, all at the same time. Each export must succeed, if need be by waiting. In the
control they run in turn.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.api import now_ms
from harness.tools import Done, attempt

from ..case import Stage, Wrong, case, verdict
from ..steering import batteries


@case
def exports_side_by_side_fail(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([20] + [20_000] * 12, regions=13, appliances=batteries(20))
    start = now_ms(cluster)
    time.sleep(5)

    def export(region: int) -> Done:
        words = ["--region", region, "--from", start, "--to", start + 2000, "--out", stage.folder / f"{region}.csv"]
        return attempt(cluster, "export", "readings", *words)

    failed = []
    for _ in range(5):
        with ThreadPoolExecutor(1 if stage.control else 13) as pool:
            failed += [said for code, said in pool.map(export, range(13)) if code]
    return verdict(not failed, f"{len(failed)} of 65 exports failed. {''.join(failed[:1])}")
