"""Two gateways seal a file after the backup, are away at the restore, and are removed.

They are then added again with their disks. Every acked reading is back, so the windows must count them all. In the
control the two return without having been removed.
"""

from harness.procedures import back_up, power_cut
from harness.readings import lacking, page, pair, span, windows

from ..case import Stage, Wrong, case, verdict
from .readded import restore_and_readd


@case
def readded_gateway_file_counts_nowhere(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([2] * 6, sites={"gateway": (0, 1, 2, 3)}, drill=True)
    log, sealers, acked = back_up(cluster), pair(cluster), fleet.collect(50)
    start, end = span(acked)
    wanted = sum(start <= at < end for times in acked.values() for at in times)
    power_cut(cluster, fleet, -35, absent=set(cluster.named("gateway")) - set(sealers))
    restore_and_readd(stage, cluster, fleet, log, sealers)
    fleet.collect(150)
    found, pages = windows(cluster, start, end), [page(cluster, device, [start, end - 1]) for device in acked]
    counted, late = sum(it["revision"] for it in found), sum(len(it["late"]) for it in pages)
    final = sum(it["final"] and not it["stale"] for it in found)
    return verdict(
        counted == wanted and not late,
        f"{len(found)} windows, {final} of them final, count {counted} of {wanted} acked readings; "
        f"pages have {late} as late, and lack {lacking(cluster, acked)[0]}; "
        f"{len(cluster.status()['losses'])} losses are named",
    )
