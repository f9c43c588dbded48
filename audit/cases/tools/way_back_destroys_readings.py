"""A cluster of 0.4 is upgraded, goes back by the changelog's way, and is upgraded again. No acked reading may be lost.

It needs release 0.4 in $NORDLICHT_0_4. It is right too if the nodes of 0.4 refuse their folders, and so harm nothing.
The control restores the same backup, but stays on the new release.
"""

import os
import shutil
import time
from pathlib import Path

from harness import Deployment, within
from harness.procedures import restore_on_new_disks, stop_all
from harness.readings import page

from ..case import Stage, Wrong, case_by_name, need, verdict


def upgrade(stage: Stage, cluster: Deployment) -> None:
    stop_all(cluster)
    cluster.binary = stage.binary
    cluster.cli("init", str(stage.folder / "cluster.toml"))


@case_by_name(cores=2)
def way_back_destroys_readings(stage: Stage) -> Wrong | None:
    need("NORDLICHT_0_4" in os.environ, "NORDLICHT_0_4 names no binary")
    old = Path(os.environ["NORDLICHT_0_4"])
    cluster = Deployment.init(old, stage.folder, [10] * 3)
    cluster.start()
    cluster.wait_until_healthy()
    time.sleep(2)
    shutil.copytree(cluster.dir / "admin", stage.folder / "admin")
    backup = (cluster.home("coordinator:0") / "data/raft.log").read_bytes()

    upgrade(stage, cluster)
    fleet = stage.start(cluster, 30)
    fleet.collect(50)
    fleet.switch_off(range(30))
    time.sleep(1)
    stop_all(cluster)

    if not stage.control:
        cluster.binary = old
        shutil.copytree(stage.folder / "admin", cluster.dir / "admin", dirs_exist_ok=True)
        cluster.cli("init", str(stage.folder / "cluster.toml"))
    try:
        restore_on_new_disks(cluster, backup)
        cluster.order("resume")
        time.sleep(20)
    except TimeoutError:
        need(cluster.crashed(), "no node has refused its folder")

    upgrade(stage, cluster)
    acked = {id: set(times) for id, times in fleet.saved.items()}
    cluster.start()
    fleet.switch_on(range(30))
    fleet.collect(10)

    def lost() -> int:
        return sum(len(it - {row["time"] for row in page(cluster, id, it)["readings"]}) for id, it in acked.items())

    within(20, lambda: not lost())
    print(cluster.cli("status"))
    stale = sum(page(cluster, id, it)["stale"] for id, it in acked.items())
    count, losses = lost(), len(cluster.status()["losses"])
    return verdict(
        not count,
        f"{count} of {sum(map(len, acked.values()))} acked readings are gone; {stale} of 30 pages are stale, "
        f"and status names {losses} losses",
    )
