"""A cluster is upgraded, and taken back to its old release. The control restores its backup under the new one."""

import os
import shutil
import time
from pathlib import Path

from harness import Deployment, Fleet, wait_for
from harness.procedures import restore_on_new_disks, stop_all
from harness.readings import page

from ..case import Stage, Wrong, case_by_name, need, verdict


def upgrade(stage: Stage, cluster: Deployment) -> None:
    stop_all(cluster)
    cluster.binary = stage.binary
    cluster.cli("init", str(stage.folder / "cluster.toml"))


def upgraded(stage: Stage) -> tuple[Deployment, Fleet, Path, bytes]:
    """A stopped cluster whose readings are all from after the upgrade, its old release, and the backup of that.

    The `admin` and `nodes` of that time are in the stage's folder.
    """
    need("NORDLICHT_0_5_1" in os.environ, "NORDLICHT_0_5_1 names no binary")
    old = Path(os.environ["NORDLICHT_0_5_1"])
    cluster = Deployment.init(old, stage.folder, [10] * 3)
    cluster.start()
    cluster.wait_until_healthy()
    time.sleep(2)
    backup = (cluster.home("coordinator:0") / "data/raft.log").read_bytes()
    stop_all(cluster)
    for name in "admin", "nodes":
        shutil.copytree(cluster.dir / name, stage.folder / name)

    upgrade(stage, cluster)
    fleet = stage.start(cluster, 30)
    fleet.collect(50)
    fleet.switch_off(range(30))
    time.sleep(1)
    stop_all(cluster)
    return cluster, fleet, old, backup


def go_back(stage: Stage, cluster: Deployment, old: Path) -> None:
    cluster.binary = old
    shutil.copytree(stage.folder / "admin", cluster.dir / "admin", dirs_exist_ok=True)
    cluster.cli("init", str(stage.folder / "cluster.toml"))


@case_by_name(cores=2)
def way_back_names_its_loss(stage: Stage) -> Wrong | None:
    """Back to 0.5.1, in $NORDLICHT_0_5_1, by the manual's way. No acked reading may be missing from a sound page."""
    cluster, fleet, old, backup = upgraded(stage)
    acked = {id: set(times) for id, times in fleet.saved.items()}
    if not stage.control:
        for name in cluster.nodes:
            shutil.rmtree(cluster.home(name) / "data", ignore_errors=True)
        go_back(stage, cluster, old)
    restore_on_new_disks(cluster, backup)
    fleet.switch_on(range(30))
    fleet.collect(10)
    cluster.order("resume")
    wait_for("sound pages", lambda: not page(cluster, 0, acked[0])["stale"] or cluster.status()["losses"])
    pages = {id: page(cluster, id, times) for id, times in acked.items()}
    gone = sum(len(acked[id] - {row["time"] for row in it["readings"]}) for id, it in pages.items() if not it["stale"])
    return verdict(not gone, f"{gone} acked readings are missing from pages that are not stale")
