"""After a power cut of all, the wall clocks are an hour behind. A follower delivers, and then they are set right.

Only now can the cluster mark that time `time_unsure`. Each row of it must have that caveat, or `gaps.csv` must name its
time, and only once if the follower restarts. In the control the clocks stay as they are, and nothing may be named.
The follower is to begin a moment ahead of the aggregator's time, as by a clock that was read just now.
"""

from harness import wait_for
from harness.api import now_ms
from harness.follower import Follower, acked_until, query, union
from harness.procedures import power_cut

from ..case import Stage, Wrong, case, verdict


@case
def follower_hides_late_doubt_of_dates(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([4], drill=True, minute=-120)
    power_cut(cluster, fleet, -60)
    follower = Follower(cluster, "readings", "--from", wait_for("the time", lambda: now_ms(cluster)) + 500)

    def wait_for_rows_of_now() -> None:
        now = acked_until(cluster, fleet)
        wait_for("its rows", lambda: query(f"from {union([follower])} where epoch_ms(time) >= {now} limit 1"))

    wait_for_rows_of_now()
    if not stage.control:
        cluster.set_wall_clocks(0)
        wait_for("the mark", lambda: cluster.get("/v1/regions/0")["time_unsure"])
        wait_for("a caveat", lambda: query(f"from {follower.table()} where caveats like '%time_unsure%' limit 1"))
    wait_for_rows_of_now()
    follower.end()
    follower.start()
    wait_for_rows_of_now()
    wait_for_rows_of_now()
    named = [range(start, end) for start, end, cause, ids in follower.gaps() if (cause, ids) == ("time_unsure", [0])]
    plain = query(f"select epoch_ms(time) from {follower.table()} where coalesce(caveats, '') not like '%time_unsure%'")
    hidden = [ms for (ms,) in plain if not any(ms in times for times in named)]
    evidence = f"{len(hidden)} of the {len(plain)} rows without the caveat are in none of the gaps {follower.gaps()}"
    return verdict(not named if stage.control else len(named) == 1 and not hidden, evidence)
