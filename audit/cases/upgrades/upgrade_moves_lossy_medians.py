"""A `final` window of 0.6.0 must keep its median when a later release counts it again. Give 0.6.0 as NORDLICHT_0_6.

Twelve meters of one feeder report every 25 ms, and ten of another every 200 ms. For 8 s the first lose 40% of their
frames, and then their power. Once that time is final, the cluster is upgraded, and the aggregators lose their disks.
In the control no frame is lost.
"""

import os
import random
import time
from pathlib import Path

from harness import Deployment, Fleet, Json, wait_for
from harness.meters import Meters
from harness.procedures import power_cut

from ..case import Stage, Wrong, case_by_name, verdict

SIZES = [12, 4, 10]


@case_by_name(cores=1)
def upgrade_moves_lossy_medians(stage: Stage) -> Wrong | None:
    cluster = Deployment.init(Path(os.environ["NORDLICHT_0_6"]), stage.folder, SIZES, 2, drill=True)
    cluster.set_wall_clocks(-120)
    cluster.start()
    cluster.wait_until_healthy()
    # The other region's devices tell the cluster the time after a power cut.
    fleet = Fleet(cluster)
    fleet.switch_on(range(12, 16))
    fleet.collect(10)
    meters = Meters(cluster, SIZES, [0, 2])
    meters.interval = lambda meter, window: 0 if meter.feeder else 3
    meters.values = lambda meter, time_ms: {"mhz": 49_990 if meter.feeder else 50_010}
    meters.start().wait_for_acks()
    meters.arrives = lambda meter, address: stage.control or meter.feeder > 0 or random.random() >= 0.4
    start = meters.now_ms() // 200 * 200
    time.sleep(8)
    meters.arrives = lambda meter, address: False
    meters.switch(False)
    time.sleep(2)
    power_cut(cluster, fleet, -60)

    def final() -> list[Json]:
        found = cluster.pages("/v1/regions/windows?ids=0&", "windows", start, start + 8000)
        return found if len(found) == 40 and all(it["final"] for it in found) else []

    before = wait_for("final windows", final, 90)
    cluster.stop()
    cluster.binary = stage.binary
    cluster.start()
    kept = wait_for("the same windows", final)
    cluster.stop()
    for name in cluster.named("aggregator"):
        cluster.wipe(name)
    cluster.start()
    after = wait_for("the windows of the recount", final, 150)

    def changes(later: list[Json]) -> list[tuple[str, object, object]]:
        keys = "median_hz", "revision", "devices", "power_w"
        return [(key, a[key], b[key]) for a, b in zip(before, later, strict=True) for key in keys if a[key] != b[key]]

    others = {key for a, b in zip(before, after, strict=True) for key in a if a[key] != b.get(key)}
    evidence = (
        f"of 40 final windows' figures, {len(changes(kept))} changed with the upgrade, and {len(changes(after))} with "
        f"the recount, as {changes(after)[:2]}; changed fields: {sorted(others)}"
    )
    return verdict(not changes(kept) and not changes(after), evidence)
