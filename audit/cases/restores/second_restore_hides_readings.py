"""A restore runs on the gateways' old folders, and is then repeated on their disks.

The aggregators get new disks for the second one. The readings that were acked in between must be in a loss, or marked.
The control has both restores on the disks.
"""

import time

from harness.procedures import back_up, restore
from harness.readings import lacking, span, total, windows

from ..case import Stage, Wrong, case, verdict
from .steps import move_gateways_to_disks, remarks


@case
def second_restore_hides_readings(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([4], sites={"gateway": (0, 1)})
    backup, disks, gateways = back_up(cluster), move_gateways_to_disks(cluster), cluster.named("gateway")
    fleet.collect(60)
    cluster.stop()
    for disk in [] if stage.control else disks:
        disk.unmount()
    cluster.use_disk(*gateways)
    restore(cluster, backup)
    fleet.collect(10)
    between = fleet.collect(25)
    cluster.stop()
    for disk in [] if stage.control else disks:
        disk.mount()
    cluster.use_disk(*gateways)
    for name in cluster.named("aggregator"):
        cluster.wipe(name)
    restore(cluster, backup)
    fleet.collect(10)
    cluster.order("resume")
    time.sleep(10)
    (missing, unmarked), found = lacking(cluster, between), windows(cluster, *span(between))
    short = sum(it["revision"] < 4 and not it["stale"] for it in found)
    evidence = (
        f"of {total(between)} readings acked in between, {missing} are gone, {unmarked} from pages that are not stale; "
        f"{short} of {len(found)} windows are short and not stale; {remarks(cluster)}"
    )
    return verdict(not unmarked and not (missing and short), evidence)
