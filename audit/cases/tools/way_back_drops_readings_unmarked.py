"""Every node is given a copy of its folder from an earlier moment, which the manual forbids as a way back.

Those are the bytes that a power cut at that moment would have left, and the control plays that other world. The copies
must not pass for whole, and the true folders must still have every reading.
"""

import contextlib
import shutil

from harness import within
from harness.procedures import start_without, stop_all
from harness.readings import lacking, total

from ..case import Stage, Wrong, case, verdict

DEVICES = range(10)


@case
def way_back_drops_readings_unmarked(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([len(DEVICES)])
    nodes, copies, true_ones = cluster.dir / "nodes", stage.folder / "copies", stage.folder / "true"
    stop_all(cluster)
    if not stage.control:
        shutil.copytree(nodes, copies)
        start_without(cluster)
        fleet.collect(30)
        stop_all(cluster)
        nodes.rename(true_ones)
        copies.rename(nodes)
    fleet.switch_off(DEVICES)
    acked = {id: list(times) for id, times in fleet.saved.items()}

    def is_short_and_unmarked() -> bool:
        with contextlib.suppress(OSError):
            page = cluster.get(f"/v1/devices/0/readings?from={min(acked[0])}&to={max(acked[0]) + 1}")
            return len(page["readings"]) < len(acked[0]) and not page["stale"]
        return False

    start_without(cluster)
    fleet.switch_on(DEVICES)
    if within(10, is_short_and_unmarked):
        return Wrong("a page lacks acked readings, and is not stale")
    if not stage.control:
        stop_all(cluster)
        nodes.rename(copies)
        true_ones.rename(nodes)
        start_without(cluster)
    fleet.collect(5)
    is_whole = within(20, lambda: lacking(cluster, acked) == (0, 0))
    return verdict(is_whole, f"on the true folders, pages lack {lacking(cluster, acked)[0]} of {total(acked)} readings")
