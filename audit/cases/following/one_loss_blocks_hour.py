"""One feeder of three loses both logs, and the cluster records that. `export --final` must write the hour, and exit 1.

The hour has ended over two hours ago, and every node runs. The control loses nothing, and must exit 0.
"""

import json

from harness import Deployment, wait_for
from harness.api import now_ms
from harness.procedures import power_cut
from harness.readings import pair
from harness.tools import attempt

from ..case import Stage, Wrong, case, need, verdict
from .common import HOUR_MS, minutes_to, start


@case
def one_loss_blocks_hour(stage: Stage) -> Wrong | None:
    cluster, first = Deployment.init(stage.binary, stage.folder, [3, 3, 3], drill=True), minutes_to(42, hours=-5)
    cluster.set_wall_clocks(first)
    fleet = start(cluster, range(9))
    hour = now_ms(cluster) // HOUR_MS * HOUR_MS
    fleet.collect(50)
    holders = pair(cluster, 0)
    cluster.stop()
    for name in holders * (not stage.control):
        cluster.wipe(name)
    power_cut(cluster, fleet, first + 40)
    fleet.collect(75)
    power_cut(cluster, fleet, first + 150)
    wait_for("the history", lambda: cluster.pages("/v1/regions/windows?step=1min&", "windows", hour, hour + HOUR_MS))
    wait_for("two copies", lambda: not cluster.status()["one_copy"])
    lost = sorted({feeder for loss in cluster.status()["losses"] for feeder in loss["feeders"]})
    need(stage.control or 0 < len(lost) < 3, f"these feeders have a loss: {lost}")
    words = "export", "--final", "--out", stage.folder / "lake", "--from", hour, "--to", hour + HOUR_MS
    runs = [attempt(cluster, *words)]
    if runs[0].code == 2:
        runs.append(attempt(cluster, *words))
    manifests = [json.loads(it.read_text()) for it in stage.folder.glob("lake/manifests/*.json")]
    evidence = (
        f"feeders {lost} have a loss; exits {[it.code for it in runs]}, {len(manifests)} manifests: {runs[-1].said}"
    )
    return verdict(len(manifests) == 1 and runs[-1].code == int(not stage.control), evidence)
