"""The coordinators' empty disks are mounted at their data folders, as deployment.md allows, before the first install.

The new cluster must form. In the control the disks are mounted one folder higher.
"""

import subprocess

from harness import Deployment, within

from ..case import Stage, Wrong, case, verdict
from .machines import installed


@case
def mounted_disk_forms_no_cluster(stage: Stage) -> Wrong | None:
    cluster = Deployment.init(stage.binary, stage.folder, [2])
    for name in cluster.named("coordinator"):
        data = stage.folder / "machines" / cluster.host(name) / "var/lib/nordlicht" / cluster.home(name).name
        (point := data.parent if stage.control else data).mkdir(parents=True)
        # This case has mounts of its own.
        subprocess.run(["mount", "-t", "tmpfs", "-o", "mode=700", "disk", point], check=True)
        (point / "lost+found").mkdir()
    installed(stage, cluster, wait_s=30)
    has_formed = within(40, lambda: any(node["leader"] for node in cluster.status()["nodes"]))
    return verdict(has_formed, f"`install` exits 0; the cluster has formed: {has_formed}")
