"""`deploy/machines`, with the stand-in for SSH and systemd."""

import os
from collections.abc import Callable
from pathlib import Path
from signal import SIGKILL

from harness import Deployment, wait_for
from harness.procedures import edit
from harness.tools import run

from ..case import ROOT, Stage, need


def installed(stage: Stage, cluster: Deployment, wait_s: int) -> Callable[..., bool]:
    """Returns the script, which takes an action and nodes, and says whether it has succeeded."""
    edit(cluster, lambda text: 'data_root = "/var/lib/nordlicht"\n' + text)
    # It spares each machine a copy, and cuts the script's wait of 10 minutes.
    wrapper = f'#!/bin/bash\n[ "${{*: -1}}" != --wait ] || set -- "$@" {wait_s}\nexec {stage.binary} "$@"\n'
    (stage.folder / "nordlicht").write_text(wrapper)
    (stage.folder / "nordlicht").chmod(0o755)
    path = f"{stage.folder}:{ROOT}/audit/cases/machines:{os.environ['PATH']}"
    env = os.environ | {"PATH": path, "MACHINES": str(stage.folder / "machines")}

    def machines(action: str, *nodes: str) -> bool:
        return run(ROOT / "deploy/machines", action, cluster.dir, *nodes, env=env).code == 0

    need(machines("install"), "the install failed")
    return machines


def switch_off(stage: Stage, cluster: Deployment, node: str) -> Path:
    """Kills an installed node, and waits until the cluster misses it. Returns the folder of its unit."""
    unit = stage.folder / "machines" / cluster.host(node) / f"run/nordlicht-{node.replace(':', '@')}"
    os.kill(int((unit / "pid").read_text()), SIGKILL)
    (unit / "pid").unlink()
    wait_for("its absence", lambda: f"{node} is down" in cluster.status()["cannot_spare"])
    return unit
