"""After a backup, a feeder moves to two other gateways.

At the restore, one of those has a new disk, and the other is still down. After `resume`, its windows must be whole or
stale. In the control both have their disks. The aggregators get new disks too. Otherwise only the last seconds, which
they had not saved, would show it.
"""

from collections import Counter

from harness import wait_for
from harness.procedures import back_up, restore
from harness.readings import pair, span, windows

from ..case import Stage, Wrong, case, verdict


@case
def restore_leaves_live_windows_short(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([8], sites={"gateway": (0, 1, 2, 3)}, drill=True)
    log, former = back_up(cluster), pair(cluster)
    for name in former:
        cluster.order("node", "drain", name)
    wait_for("the move", lambda: not set(former) & set(pair(cluster)))
    fleet.collect(25)
    (wiped, absent), acked = pair(cluster), fleet.collect(75)
    cluster.stop()
    for name in cluster.named("aggregator") + [wiped] * (not stage.control):
        cluster.wipe(name)
    restore(cluster, log, absent=[absent])
    fleet.collect(25)
    cluster.order("resume")
    fleet.collect(100)
    wanted = Counter(at // 200 * 200 for times in acked.values() for at in times)
    found = wait_for("windows", lambda: windows(cluster, *span(acked)))
    short = [count for it in found if not it["stale"] and (count := wanted[it["window_start"]] - it["revision"]) > 0]
    return verdict(
        not short, f"{len(short)} of {len(found)} windows lack {sum(short)} acked readings, and are not stale"
    )
