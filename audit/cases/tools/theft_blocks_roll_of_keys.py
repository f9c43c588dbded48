"""One of two aggregators, as in deploy/cluster.toml, is stolen. The operator follows "After a theft" in keys.md.

The roll of the first step of `rotate links` must reach the nodes. The control has a third aggregator.
"""

from harness import Deployment, Fleet
from harness.procedures import forget_node
from harness.tools import attempt

from ..case import Stage, Wrong, case, need, verdict
from .machines import installed, switch_off


@case
def theft_blocks_roll_of_keys(stage: Stage) -> Wrong | None:
    sites = {"aggregator": [0, 1, 2] if stage.control else [0, 1]}
    cluster = Deployment.init(stage.binary, stage.folder, [4, 4], sites=sites)
    machines = installed(stage, cluster, wait_s=90)
    fleet = Fleet(cluster)
    fleet.switch_on(range(8))
    fleet.wait_until_steady()
    cluster.cli("status", "--wait", "90")
    switch_off(stage, cluster, "aggregator:1")
    need(not attempt(cluster, "node", "remove", "aggregator:1", "--force").code, "the removal failed")
    forget_node(cluster, "aggregator:1")
    cluster.cli("rotate", "links")
    is_rolled = machines("roll", "coordinator")
    nodes = [it for it in cluster.get("/v1/nodes")["nodes"] if it["role"] == "coordinator"]
    reached = sum(it["gauges"].get("link_keys_accepted") == 2 for it in nodes)
    return verdict(
        reached == 3,
        f"the roll has succeeded: {is_rolled}; {reached} of 3 coordinators have step 1; "
        f"`cannot_spare` is {cluster.status()['cannot_spare']}",
    )
