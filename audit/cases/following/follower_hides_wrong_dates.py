"""The wall clocks are set back in a power cut, so the cluster says `time_unsure`. A follower must pass that on.

Each row says so in its `caveats`. In the control the clocks are right.
"""

import time

from harness import Deployment, wait_for
from harness.api import now_ms
from harness.follower import Follower, acked_until, query
from harness.procedures import power_cut
from harness.tools import export

from ..case import Stage, Wrong, case, need, verdict
from .common import start


@case
def follower_hides_wrong_dates(stage: Stage) -> Wrong | None:
    cluster = Deployment.init(stage.binary, stage.folder, [8], drill=True)
    fleet = start(cluster, range(8))
    power_cut(cluster, fleet, 0 if stage.control else -120)
    wait_for("a window", lambda: cluster.get("/v1/regions/0")["devices"])
    began = now_ms(cluster) // 200 * 200 + 200
    time.sleep(0.5)
    follower = Follower(cluster, "readings", "--from", began)
    fleet.collect(40)
    ended = acked_until(cluster, fleet)
    wait_for("its rows", lambda: query(f"from {follower.table()} where epoch_ms(time) >= {ended}"))
    need(cluster.get("/v1/regions/0")["time_unsure"] != stage.control, "the mark is not as the clocks are")
    _, _, exported = export(cluster, "readings", began, ended)
    counts = "count(*), count(*) filter (caveats like '%time_unsure%')"
    [(rows, marked)] = query(f"select {counts} from {follower.table()} where epoch_ms(time) < {ended}")
    need(rows, "no row")
    said = follower.log.read_text() + str(follower.gaps())
    evidence = (
        f"{marked} of the follower's {rows} rows say time_unsure, and it said {said!r}; "
        f"an export of the same {len(exported)} readings says '{exported[-1]['caveats']}'"
    )
    return verdict(marked == (0 if stage.control else rows), evidence)
