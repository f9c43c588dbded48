"""Two gateways seal a file after the backup, are away at the restore, and are removed.

The others seal that time with other bounds. The two are added again with their disks, and later removed in the usual
way. Their readings must be in the pages, or named as lost. The control leaves out the first removal.
"""

from harness.procedures import back_up, first_minute, power_cut
from harness.readings import lacking, pair, span, total
from harness.tools import attempt, export

from ..case import Stage, Wrong, case, verdict
from .readded import restore_and_readd


@case
def readded_gateway_file_stays_unlisted(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started(
        [2] * 6, sites={"gateway": (0, 1, 2, 3)}, minute=(minute := first_minute()), drill=True
    )
    log, sealers, acked = back_up(cluster), pair(cluster), fleet.collect(50)
    power_cut(cluster, fleet, minute + 12, absent=set(cluster.named("gateway")) - set(sealers))
    restore_and_readd(stage, cluster, fleet, log, sealers)
    fleet.collect(100)
    # This stands for the 11 minutes in which all of a new gateway's disk is read for a page.
    power_cut(cluster, fleet, minute + 25)
    fleet.collect(100)
    for name in sealers:
        attempt(cluster, "node", "remove", name, seconds=40)
    fleet.collect(25)
    (gone, unmarked), (start, end) = lacking(cluster, acked), span(acked)
    code, _, rows = export(cluster, "readings", start, end)
    wanted = sum(start <= at < end for times in acked.values() for at in times)
    return verdict(
        not unmarked,
        f"pages lack {gone} of {total(acked)} acked readings, {unmarked} without being stale; "
        f"{len(cluster.status()['losses'])} losses are named; an export exits {code} with {len(rows)} of {wanted}",
    )
