"""A cluster file that has a host name, and is kept in the cluster's folder."""

import subprocess
from pathlib import Path

from harness import Deployment

from ..case import Stage

NAME = "south.grid.test"


def name_host(stage: Stage, cluster: Deployment, node: str) -> Path:
    """Gives the node's `peer` by a name, and runs `init`. Returns the file that stands in for /etc/hosts."""
    (hosts := stage.folder / "hosts").write_text(f"{cluster.host(node)} {NAME}\n")
    # A case has mounts of its own.
    subprocess.run(["mount", "--bind", hosts, "/etc/hosts"], check=True)
    text = (stage.folder / "cluster.toml").read_text().replace(f'peer = "{cluster.host(node)}:', f'peer = "{NAME}:')
    (file := cluster.dir / "cluster.toml").write_text(text)
    cluster.cli("init", str(file))
    return hosts
