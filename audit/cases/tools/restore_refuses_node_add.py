"""After a restore, the operator must be able to add the nodes that came after the backup, even every aggregator.

Since the backup a gateway was added, and the only aggregator was replaced by one with another number. No disk but the
coordinators' is lost, and every node runs. In the control no gateway is added.
"""

import time

from harness import within
from harness.procedures import add_node, back_up, put_back
from harness.tools import Done, attempt

from ..case import Stage, Wrong, case, verdict


@case
def restore_refuses_node_add(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([4, 4, 4, 4], sites={"aggregator": (0,)})
    backup, added = back_up(cluster), ["aggregator:1"] + ["gateway:3"] * (not stage.control)
    for number, name in enumerate(added):
        add_node(cluster, name, 0, f"127.0.1.{100 + number}")
    cluster.order("node", "remove", "aggregator:0")
    fleet.collect(100)
    cluster.stop()
    time.sleep(3)
    put_back(cluster, backup)
    cluster.start_nodes(*(name for name in cluster.nodes if name != "aggregator:0"))
    time.sleep(10)
    replies: dict[str, Done] = {}

    def add_all() -> bool:
        replies.update({name: attempt(cluster, "node", "add", name, "--force") for name in added})
        return not any(it.code for it in replies.values())

    resumes = within(60, add_all) and within(60, lambda: attempt(cluster, "resume").code == 0)
    return verdict(resumes, f"node add: {replies}; the cluster resumes: {resumes}")
