"""A period comes due while both gateways run without their disks. They move to those before a restore.

They must seal nothing until then, and no window may be final without its acked readings. In the control, the disks are
never unmounted.
"""

from harness import Deployment, wait_for, within
from harness.disks import Disk
from harness.procedures import back_up, first_minute, restore
from harness.readings import sealed, span, windows

from ..case import Stage, Wrong, case, verdict
from .displaced_pair_hides_readings import acks_without


@case
def brought_file_counts_nowhere(stage: Stage) -> Wrong | None:
    cluster = Deployment.init(stage.binary, stage.folder, [8], drill=True, sites={"gateway": (0, 1)})
    cluster.set_wall_clocks(minute := first_minute())
    gateways = cluster.named("gateway")
    disks = [Disk(cluster, name) for name in gateways]
    fleet = stage.start(cluster, 8)
    log = back_up(cluster)
    start, end = span(fleet.collect(15))
    late = [] if stage.control else disks
    if wrong := acks_without(late, cluster, fleet):
        return wrong
    cluster.stop()
    fleet.switch_off(range(8))
    cluster.set_wall_clocks(minute + 25)
    cluster.start()
    fleet.switch_on(range(8))
    wait_for("commands", fleet.commanded)
    if late and (fleet.acked_within(4) or sealed(cluster)):
        return Wrong("after a power cut, the gateways acked or sealed readings without their disks")
    for disk in late:
        disk.mount()
    wait_for("sealed files", lambda: len(sealed(cluster)) >= 2)
    fleet.collect(20)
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
