"""Steps that the cases of upgrades share."""

import os
from pathlib import Path
from signal import SIGTERM

from harness import Deployment, Fleet

from ..case import Stage, need


def old_release() -> Path:
    need("NORDLICHT_0_5_1" in os.environ, "NORDLICHT_0_5_1 names no binary")
    return Path(os.environ["NORDLICHT_0_5_1"]).resolve()


def started_on_old_release(stage: Stage, sizes: list[int]) -> tuple[Deployment, Fleet]:
    cluster = Deployment.init(old_release(), stage.folder, sizes)
    return cluster, stage.start(cluster, sum(sizes))


def begin_upgrade(stage: Stage, cluster: Deployment) -> None:
    """The operator takes the new binary, and runs `init`."""
    cluster.binary = stage.binary
    cluster.cli("init", str(cluster.folder / "cluster.toml"))


def upgrade(cluster: Deployment, *names: str) -> None:
    for name in names:
        cluster.cli("status", "--wait", "90")
        cluster.end_nodes(SIGTERM, name)
        cluster.start_nodes(name)
        cluster.wait_until_healthy()


def in_order(cluster: Deployment) -> list[str]:
    """All nodes, in the order of an upgrade."""
    roles = ("coordinator", "aggregator", "controller", "relay", "gateway")
    return [name for role in roles for name in cluster.named(role)]


def start_mixed(cluster: Deployment, upgraded: list[str]) -> None:
    """Starts every node with the release that it had."""
    cluster.start_nodes(*upgraded)
    new, cluster.binary = cluster.binary, old_release()
    cluster.start_nodes(*(name for name in cluster.nodes if name not in upgraded))
    cluster.binary = new
