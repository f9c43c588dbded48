"""A cluster of 0.5.1 is upgraded, rotates its command key, and goes back by upgrading.md. The devices must obey again.

It needs release 0.5.1 in $NORDLICHT_0_5_1. It puts the old `admin/` back if the manual says so. The control never does.
"""

import os
import shutil
import time
from pathlib import Path

from harness import within
from harness.procedures import back_up, edit, roll, start_restored, stop_all

from ..case import ROOT, Stage, Wrong, case_by_name, need, verdict


@case_by_name(cores=2)
def way_back_undoes_rotation(stage: Stage) -> Wrong | None:
    need("NORDLICHT_0_5_1" in os.environ, "NORDLICHT_0_5_1 names no binary")
    old = Path(os.environ["NORDLICHT_0_5_1"])
    cluster, fleet = Stage(old, stage.folder).started([3, 3])
    shutil.copytree(cluster.dir / "admin", stage.folder / "admin")
    backup = back_up(cluster)

    stop_all(cluster)
    cluster.binary = stage.binary
    edit(cluster, lambda text: text)
    cluster.start()
    for role in ("relay", "controller", "relay"):
        cluster.cli("rotate", "command")
        roll(cluster, role)
    fleet.switch_on(range(6))  # They greet, and so get the last list.
    fleet.wait_until_steady()

    stop_all(cluster)
    for name in cluster.nodes:
        cluster.wipe(name)
    if not stage.control and "Put back the old `admin/`" in (ROOT / "docs/operate/upgrading.md").read_text():
        shutil.rmtree(cluster.dir / "admin")
        shutil.copytree(stage.folder / "admin", cluster.dir / "admin")
    cluster.binary = old
    edit(cluster, lambda text: text)
    start_restored(cluster, backup)
    fleet.collect(10)
    cluster.order("resume")
    time.sleep(2)
    within(20, lambda: fleet.commanded() == 6)
    return verdict(fleet.commanded() == 6, f"after the resume, {fleet.commanded()} of 6 devices obey")
