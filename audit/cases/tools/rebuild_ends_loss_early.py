"""A rebuilt cluster names all that had not reached the archive."""

import os

from harness import Deployment, Fleet, wait_for
from harness.object_store import ObjectStore

from ..case import Stage, Wrong, case
from ..last_copies import power_cut


@case
def rebuild_ends_loss_early(stage: Stage) -> Wrong | None:
    """The machine that runs `rebuild` is two minutes behind the servers. The last readings must be in the loss."""
    store, devices = ObjectStore(), range(4)
    os.environ |= {"NORDLICHT_ARCHIVE_KEY_ID": "grid", "NORDLICHT_ARCHIVE_SECRET": "made-up"}
    table = f'[archive]\nurl = "{store.url}"\nafter_s = 0\n'
    cluster = Deployment.init(stage.binary, stage.folder, [2, 2], drill=True, tables=table)
    cluster.set_wall_clocks(-30)
    cluster.start()
    fleet = Fleet(cluster)
    fleet.switch_on(devices)
    fleet.collect(10)
    power_cut(cluster, fleet, 0 if stage.control else 2)
    wait_for("the archive", lambda: store.named("readings-") and not any(cluster.dir.glob("nodes/*/data/*.sealed")))
    times = fleet.collect(15)[0]
    fleet.collect(5)
    cluster.stop()
    fleet.switch_off(devices)
    for name in cluster.nodes:
        cluster.wipe(name)
    cluster.cli("rebuild")
    cluster.start()
    fleet.switch_on(devices)
    fleet.collect(10)
    cluster.order("resume")
    fleet.collect(15)
    page = cluster.get(f"/v1/devices/0/readings?from={min(times)}&to={max(times) + 1}")
    named = [range(*it) for loss in cluster.status()["losses"] for it in loss["ranges"]]
    unnamed = [time for time in times if not any(time in it for it in named)]
    if unnamed or not page["stale"]:
        return Wrong(f"{len(unnamed)} acked readings are gone and in no loss, and their page is {page}")
    return None
