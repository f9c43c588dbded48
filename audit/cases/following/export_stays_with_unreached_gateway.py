"""Readings of `final` windows must be readable while one of their two copies is in reach.

The link between one gateway and the aggregators is cut. In the control that gateway is dead instead.
"""

import time
from signal import SIGKILL

from harness import Deployment, Fleet, wait_for
from harness.network import cut
from harness.tools import export

from ..case import Stage, Wrong, case, need, verdict


@case
def export_stays_with_unreached_gateway(stage: Stage) -> Wrong | None:
    cluster = Deployment.init(stage.binary, stage.folder, [10] * 4, drill=True)
    cluster.set_wall_clocks(-40)
    cluster.start()
    fleet = Fleet(cluster)
    fleet.switch_on(range(40))
    times = fleet.collect(50)[0]
    start, end = times[10] // 200 * 200, times[25] // 200 * 200
    cluster.stop()
    fleet.switch_off(range(40))
    cluster.set_wall_clocks(0)
    cluster.start()
    fleet.switch_on(range(40))
    fleet.collect(10)
    path = f"/v1/feeders/windows?from={start}&to={end}"
    wait_for("final windows", lambda: all(it["final"] for it in cluster.get(path)["windows"]))
    cluster.wait_until_healthy()
    node = f"gateway:{cluster.get(f'/v1/placement?from={start}&to={end}')['feeders'][0]['read_from'][0]}"
    if stage.control:
        cluster.end_nodes(SIGKILL, node)
    else:
        cut(cluster, [node], cluster.named("aggregator"))
    time.sleep(15)
    windows = wait_for("the windows", lambda: cluster.get(path)["windows"])
    need(all(it["final"] and not it["stale"] for it in windows), "the windows are no longer final")
    saved, began = sum(it["revision"] for it in windows), time.monotonic()
    code, said, rows = export(cluster, "readings", start, end)
    evidence = (
        f"the export exits {code} after {time.monotonic() - began:.0f} s, with {len(rows)} of {saved} readings: {said}"
    )
    return verdict(code == 0 and len(rows) == saved, evidence)
