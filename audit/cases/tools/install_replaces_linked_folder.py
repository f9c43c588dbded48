"""A machine's /etc/nordlicht is a link to a folder on an encrypted disk. The install must put the node's keys there.

In the control that disk is mounted at /etc/nordlicht.
"""

import subprocess

from harness import Deployment

from ..case import Stage, Wrong, case, verdict
from .machines import installed


@case
def install_replaces_linked_folder(stage: Stage) -> Wrong | None:
    cluster = Deployment.init(stage.binary, stage.folder, [2])
    machine = stage.folder / "machines" / cluster.host("controller:0")
    vault, config = machine / "vault", machine / "etc/nordlicht"
    vault.mkdir(parents=True)
    config.parent.mkdir()
    if stage.control:
        config.mkdir()
        subprocess.run(["mount", "--bind", vault, config], check=True)
    else:
        config.symlink_to("../vault")
    installed(stage, cluster, wait_s=30)
    is_there = (vault / "controller-0/secrets.toml").exists()
    return verdict(is_there, f"the keys are on that disk: {is_there}; /etc/nordlicht is a link: {config.is_symlink()}")
