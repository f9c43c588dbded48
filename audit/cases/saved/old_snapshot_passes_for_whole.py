"""The coordinators are restored, one gateway of a pair gets an old snapshot of its disk back, and the other is removed.

The readings since the snapshot are gone, and no disk shows that. Their windows must keep their counts and be marked at
all times, and a loss must be named. Control: the gateway keeps its disk, and the windows become final.
"""

import shutil
import time
from typing import Any

from harness import Deployment, within
from harness.api import now_ms
from harness.procedures import back_up, first_minute, power_cut, restore
from harness.readings import pair, span, windows
from harness.tools import export

from ..case import Stage, Wrong, case, need, verdict


def counted(found: list[dict[str, Any]]) -> int:
    return sum(it["revision"] for it in found)


def is_page_stale(cluster: Deployment, start: int, end: int) -> bool:
    return bool(cluster.get(f"/v1/devices/0/readings?from={start}&to={end}")["stale"])


@case
def old_snapshot_passes_for_whole(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([8], drill=True, minute=(minute := first_minute()))
    backup = back_up(cluster)
    fleet.collect(15)
    kept, gone = pair(cluster)
    data = cluster.home(kept) / "data"
    shutil.copytree(data, stage.folder / "snapshot")
    fleet.collect(5)
    start, end = span(fleet.collect(25))
    acked = sum(start <= it < end for times in fleet.saved.values() for it in times)
    # An aggregator saves a window 2 to 12 s after its end.
    time.sleep(max(0, 14 - (now_ms(cluster) - end) / 1000))
    need(counted(windows(cluster, start, end)) >= acked, "the windows lack readings before the fault")
    need(set(pair(cluster)) == {kept, gone}, "the feeder has moved")
    cluster.stop()
    if not stage.control:
        # The folder itself stays, as it does when a whole volume is rolled back.
        for path in data.iterdir():
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        shutil.copytree(stage.folder / "snapshot", data, dirs_exist_ok=True)
    restore(cluster, backup, [gone])
    cluster.order("node", "remove", gone, "--force")
    fleet.collect(10)
    cluster.order("resume")
    time.sleep(1)
    was_marked = all(it["stale"] for it in windows(cluster, start, end)) and is_page_stale(cluster, start, end)

    power_cut(cluster, fleet, minute + 25, [gone])
    if stage.control:
        within(25, lambda: all(it["final"] for it in windows(cluster, start, end)))
        is_clear = within(10, lambda: not is_page_stale(cluster, start, end))
        found, losses = windows(cluster, start, end), cluster.status()["losses"]
        is_whole = counted(found) >= acked and all(it["final"] for it in found)
        return verdict(is_whole and is_clear and not losses, f"whole: {is_whole}; pages clear: {is_clear}; {losses}")
    within(25, lambda: all(it["stale_cause"] == "lost" for it in windows(cluster, start, end)))
    found, losses = windows(cluster, start, end), cluster.status()["losses"]
    code = export(cluster, "readings", start, end)[0]
    is_marked = all(it["stale_cause"] == "lost" for it in found) and is_page_stale(cluster, start, end) and code != 0
    return verdict(
        was_marked and is_marked and counted(found) >= acked and [it["possible"] for it in losses] == [True],
        f"{len(found)} windows count {counted(found)} of {acked} acked readings, and {sum(it['final'] for it in found)}"
        f" are final; marked before their count: {was_marked}; losses: {losses}; the export exits {code}",
    )
