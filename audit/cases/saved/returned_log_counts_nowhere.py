"""After a power cut of 12 minutes, both of a feeder's gateways start with their disks unmounted.

The operator gives the disks up, and then mounts them after all. The loss is withdrawn, so the final windows must count
every acked reading. In the control the disks are there from the start.
"""

import shutil
from signal import SIGTERM

from harness.procedures import power_cut
from harness.readings import page, pair, span, windows
from harness.tools import export

from ..case import Stage, Wrong, case, verdict


@case
def returned_log_counts_nowhere(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([8], drill=True)
    holders, acked = pair(cluster), fleet.collect(50)
    start, end = span(acked)
    wanted = sum(start <= at < end for times in acked.values() for at in times)
    fleet.collect(25)
    cluster.stop()
    unmounted = {} if stage.control else {name: cluster.home(name) for name in holders}
    for home in unmounted.values():
        (home / "data").rename(home / "disk")
    cluster.use_disk(*unmounted)
    power_cut(cluster, fleet, -48)
    fleet.collect(50)
    for name, home in unmounted.items():
        cluster.end_nodes(SIGTERM, name)
        shutil.rmtree(home / "data")
        (home / "disk").rename(home / "data")
        cluster.start_nodes(name)
        fleet.collect(40)
    fleet.collect(100)
    found, pages = windows(cluster, start, end), [page(cluster, device, [start, end - 1]) for device in acked]
    counted, late = sum(it["revision"] for it in found), sum(len(it["late"]) for it in pages)
    final = sum(it["final"] and not it["stale"] for it in found)
    export(cluster, "windows", start, end)
    return verdict(
        counted == wanted,
        f"{len(found)} windows, {final} of them final, count {counted} of {wanted} acked readings; "
        f"pages have {late} as late; {len(cluster.status()['losses'])} losses are named",
    )
