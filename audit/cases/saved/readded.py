"""A step that the cases of re-added gateways share."""

from collections.abc import Sequence

from harness import Deployment, Fleet, wait_for
from harness.procedures import restore
from harness.readings import sealed

from ..case import Stage


def restore_and_readd(stage: Stage, cluster: Deployment, fleet: Fleet, log: bytes, sealers: Sequence[str]) -> None:
    """Once they have sealed a file, they miss a restore, are removed, and are added again. The control removes none."""
    wait_for("the file", lambda: sealed(cluster))
    fleet.collect(50)
    restore(cluster, log, absent=sealers)
    wait_for("the advice", lambda: "waits for gateway" in cluster.cli("status"))
    for name in [] if stage.control else sealers:
        cluster.order("node", "remove", name, "--force")
    if not stage.control:
        cluster.order("resume")
        fleet.collect(75)
    cluster.start_nodes(*sealers)
    cluster.order("resume")
    for name in [] if stage.control else sealers:
        cluster.order("node", "add", name)
