"""A machine that reboots during the upgrade from 0.5.1 must not keep the roll from going on.

Each machine runs one node of each role, and has one binary. The roll has upgraded `coordinator:0` when its machine
reboots, so that its gateway and aggregator start with the new release too. In the control it doesn't reboot.
"""

import os
import re
import time
from dataclasses import replace

from harness import Deployment, Fleet, wait_for
from harness.procedures import edit
from harness.tools import run

from ..case import ROOT, Stage, Wrong, case_by_name, need, verdict
from ..tools.machines import installed
from .steps import begin_upgrade, old_release

MACHINE = "127.0.1.1"


def reboot(stage: Stage, cluster: Deployment) -> None:
    names = [name for name in cluster.nodes if cluster.host(name) == MACHINE]
    restarts = "; ".join(f"systemctl restart nordlicht-{name.replace(':', '@')}" for name in names)
    env = os.environ | {"MACHINES": str(stage.folder / "machines")}
    need(run(ROOT / "audit/cases/machines/ssh", f"root@{MACHINE}", restarts, env=env).code == 0, "no reboot")


@case_by_name(cores=2)
def reboot_wedges_upgrade(stage: Stage) -> Wrong | None:
    cluster = Deployment.init(old_release(), stage.folder, [4, 4, 4])
    edit(cluster, lambda text: re.sub(r"(127\.0\.\d)\.\d+", r"\1.1", text))
    machines = installed(replace(stage, binary=old_release()), cluster, 40)
    fleet = Fleet(cluster)
    fleet.switch_on(range(12))
    fleet.wait_until_steady()

    wrapper = stage.folder / "nordlicht"
    wrapper.write_text(wrapper.read_text().replace(str(old_release()), str(stage.binary)))
    begin_upgrade(stage, cluster)
    need(machines("roll", "coordinator:0"), "the first coordinator was not upgraded")
    if not stage.control:
        reboot(stage, cluster)
    time.sleep(5)
    wait_for("all nodes", lambda: all(node["state"] == "up" for node in cluster.status()["nodes"]))
    fleet.wait_until_steady()

    has_rolled = machines("roll", "coordinator:1", "coordinator:2")
    return verdict(has_rolled, f"the roll went on: {has_rolled}; {cluster.status()['cannot_spare']}")
