"""While a follower is stopped, a region is added and reports. A restore without the gateways' disks then undoes it.

Each acked reading before `whole_until` must have a row, or a gap that names its feeder.
In the control the backup has it.
"""

from signal import SIGTERM

from harness import Deployment, wait_for
from harness.follower import Follower, acked_until, query, union
from harness.procedures import back_up, start_restored

from ..case import Stage, Wrong, case, need, verdict
from .common import minutes_to, start

NEW = [100, 101]


@case
def follower_forgets_undone_feeder(stage: Stage) -> Wrong | None:
    cluster, first = Deployment.init(stage.binary, stage.folder, [2], drill=True), minutes_to(12)
    cluster.set_wall_clocks(first)
    fleet = start(cluster, range(2))
    follower = Follower(cluster, "readings", "--from", 0)
    follower.wait_for_rows()
    follower.end(SIGTERM)
    backup = back_up(cluster)
    cluster.enrol_rows(f"{it},1,1,enrol" for it in NEW)
    backup = back_up(cluster) if stage.control else backup
    fleet.switch_on(NEW)
    fleet.collect(50)
    end = acked_until(cluster, fleet)

    cluster.stop()
    fleet.switch_off([0, 1, *NEW])
    for name in cluster.named("gateway"):
        cluster.wipe(name)
    cluster.set_wall_clocks(first + 30)
    start_restored(cluster, backup)
    fleet.switch_on(range(2))
    fleet.collect(10)
    follower.start()
    wait_for("the follower to close that time", lambda: follower.whole_until() >= end, 120)
    rows, gaps = set(query(f"select device, epoch_ms(time) from {union([follower])}")), follower.gaps()
    lacking = [time for id in NEW for time in fleet.saved[id] if time < end and (id, time) not in rows]
    need(lacking, "nothing was lost")
    unnamed = sum(not any(since <= time < until and 1 in ids for since, until, _, ids in gaps) for time in lacking)
    named = sorted({id for *_, ids in gaps for id in ids})
    return verdict(
        not unnamed,
        f"{unnamed} of feeder 1's {len(lacking)} lost readings lie in no gap; gaps.csv names the feeders {named}",
    )
