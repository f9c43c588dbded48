"""A cluster with one node of each role, and two gateways, is rolled.

The roll must refuse before any restart, and restart every node with `--force`. The control has the usual nodes.
"""

from harness import Deployment, wait_for

from ..case import Stage, Wrong, case, need, verdict
from .machines import installed

SMALLEST = {"coordinator": [0], "gateway": [0, 1], "relay": [0], "controller": [0], "aggregator": [0]}


@case
def smallest_cluster_cannot_roll(stage: Stage) -> Wrong | None:
    cluster = Deployment.init(stage.binary, stage.folder, [2], sites={} if stage.control else SMALLEST)
    machines = installed(stage, cluster, wait_s=60)

    def pids() -> set[str]:
        return {file.read_text() for file in stage.folder.glob("machines/*/run/*/pid")}

    first = pids()
    need(len(first) == len(cluster.nodes), "not all nodes run")
    wait_for("the cluster", lambda: any(node["leader"] for node in cluster.status()["nodes"]))
    if not stage.control and (machines("roll", "gateway", "controller") or pids() != first):
        return Wrong("a roll without --force has restarted nodes")
    is_rolled = machines("roll") if stage.control else machines("roll", "--force")
    return verdict(is_rolled and first.isdisjoint(pids()), f"{len(first & pids())} nodes have not restarted")
