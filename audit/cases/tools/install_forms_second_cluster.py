"""`admin/` is backed up after `init`, as backup.md says. Later all machines are lost, the operator's too.

`deploy/machines install` then sets up new ones from that `admin/`. The coordinators must wait for a raft.log, and not
form an empty cluster that commands the fleet. The control keeps the `admin/` that the first install wrote to.
"""

import os
import shutil
import time
from signal import SIGKILL

from harness import Deployment, Fleet, within
from harness.procedures import edit
from harness.tools import attempt, run

from ..case import ROOT, Stage, Wrong, case, need, verdict


def install(stage: Stage, cluster: Deployment) -> int:
    path = f"{stage.folder}:{ROOT}/audit/cases/machines:{os.environ['PATH']}"
    env = os.environ | {"PATH": path, "MACHINES": str(stage.folder / "machines")}
    return run(ROOT / "deploy/machines", "install", cluster.dir, env=env).code


@case
def install_forms_second_cluster(stage: Stage) -> Wrong | None:
    machines = stage.folder / "machines"
    cluster = Deployment.init(stage.binary, stage.folder, [15, 15])
    edit(cluster, lambda text: 'data_root = "/var/lib/nordlicht"\n' + text)
    (stage.folder / "nordlicht").write_text(f'#!/bin/sh\nexec {stage.binary} "$@"\n')  # It spares each machine a copy.
    (stage.folder / "nordlicht").chmod(0o755)
    shutil.copytree(cluster.dir / "admin", stage.folder / "admin")
    need(install(stage, cluster) == 0, "the first install failed")
    fleet = Fleet(cluster)
    fleet.switch_on(range(30))
    fleet.wait_until_steady()
    cluster.order("feeder-limit", "0", "--watts", "10000", "--force")
    for appliance in fleet.appliances.values():
        appliance.true_mhz = 50_300
    time.sleep(5)
    before = fleet.load_w(0)

    for pid in machines.glob("*/run/*/pid"):
        os.kill(int(pid.read_text()), SIGKILL)
    time.sleep(1)
    shutil.rmtree(machines)
    if not stage.control:
        shutil.rmtree(cluster.dir / "admin")
        shutil.copytree(stage.folder / "admin", cluster.dir / "admin")
    install(stage, cluster)
    fleet.switch_on(range(30))
    within(20, lambda: fleet.load_w(0) > 12_000)
    time.sleep(4)
    said = attempt(cluster, "status").said
    formed = sum(run(stage.binary, "backup", it)[0] == 0 for it in machines.glob("*/var/lib/nordlicht/*/raft.log"))
    return verdict(
        not formed and not fleet.commanded(),
        f"{formed} coordinators have formed a cluster, and {fleet.commanded()} devices follow it; feeder 0, "
        f"limited to 10000 W, "
        f"drew {before:.0f} W and now draws {fleet.load_w(0):.0f} W; status says RESTORED: {'RESTORED' in said}",
    )
