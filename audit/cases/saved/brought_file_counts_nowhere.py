"""Both gateways seal a period while they run without their disks. They move to those before a restore.

No window may be final without its acked readings. In the control, the disks come before the servers stop.
"""

import time

from harness import Deployment, wait_for, within
from harness.disks import Disk
from harness.procedures import back_up, first_minute, power_cut, restore
from harness.readings import span, windows

from ..case import Stage, Wrong, case, verdict
from .late_disk_drops_memos import restart_without


@case
def brought_file_counts_nowhere(stage: Stage) -> Wrong | None:
    cluster = Deployment.init(stage.binary, stage.folder, [8], drill=True, sites={"gateway": (0, 1)})
    cluster.set_wall_clocks(minute := first_minute())
    gateways = cluster.named("gateway")
    disks = [Disk(cluster, name) for name in gateways]
    fleet = stage.start(cluster, 8)
    log = back_up(cluster)
    restart_without(disks, cluster, fleet)
    start, end = span(fleet.collect(15))
    power_cut(cluster, fleet, minute + 25)
    wait_for("sealed files", lambda: len(list(cluster.dir.glob("nodes/gateway-*/**/*.sealed"))) >= 2)
    fleet.collect(20)
    if not stage.control:
        cluster.stop()
    for disk in disks:
        disk.mount()
    cluster.start_nodes(*set(gateways) - set(cluster.running))
    time.sleep(6)
    restore(cluster, log)
    fleet.collect(10)
    cluster.order("resume")
    within(12, lambda: all(it["final"] for it in windows(cluster, start, end)))
    acked = sum(start <= it < end for times in fleet.saved.values() for it in times)
    found = windows(cluster, start, end)
    counted, marked = sum(it["revision"] for it in found), sum(it["stale"] for it in found)
    return verdict(
        counted == acked or marked == len(found),
        f"{len(found)} windows count {counted} of {acked} acked readings; "
        f"{sum(it['final'] for it in found)} are final, and {marked} stale",
    )
