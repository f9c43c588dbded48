"""The cluster file in the cluster's folder has a host name, which has since been given to another address.

Only `init` resolves names, so `rotate` must leave the node's address alone, or refuse. In the control the name stays.
"""

import tomllib

from harness import Deployment
from harness.tools import attempt

from ..case import Stage, Wrong, case, verdict
from .named_hosts import NAME, name_host


@case
def rotate_resolves_hosts_again(stage: Stage) -> Wrong | None:
    cluster = Deployment.init(stage.binary, stage.folder, [2, 2])
    hosts = name_host(stage, cluster, "gateway:1")

    def peer() -> str:
        return str(tomllib.loads((cluster.home("gateway:1") / "node.toml").read_text())["peer"])

    before = peer()
    if not stage.control:
        hosts.write_text(f"127.0.9.9 {NAME}\n")
    code, said = attempt(cluster, "rotate", "links")
    return verdict(
        peer() == before, f"`rotate` exits {code}, and gateway:1 goes from {before} to {peer()}. It says: {said!r}"
    )
