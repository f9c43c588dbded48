"""To move a cluster of 12 nodes to new machines, 12 more are admitted with `node add` before they are started.

The 12 old ones all run, so the API must go on answering. Refusing a `node add` is right too.
"""

import time

from harness.api import call
from harness.procedures import describe
from harness.tools import attempt

from ..case import Stage, Wrong, case, verdict


@case
def admitted_nodes_lock_api(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([20])
    twins = []
    for node in cluster.nodes.values():
        role, number = node["id"].split(":")
        twin = {key: value.replace("127.0.", "127.1.") for key, value in node.items()}
        twins.append(twin | {"id": f"{role}:{int(number) + 3}"})
    describe(cluster, *twins)
    names, admitted = [twin["id"] for twin in twins], []
    if stage.control:
        cluster.start_nodes(*names)
    for name in names:
        code, said = attempt(cluster, "node", "add", name)
        print(name, said)
        admitted += [name] * (code == 0)
    time.sleep(15)
    replies = [call(cluster, "/v1/status", api=cluster.apis[f"aggregator:{n}"]) for n in (0, 1)]
    evidence = f"with {len(admitted)} nodes admitted, the two aggregators answer {[it[0] for it in replies]}"
    if all(it[0] == 200 for it in replies):
        return verdict(True, evidence)
    undo, disarm = attempt(cluster, "node", "remove", admitted[-1], "--force"), attempt(cluster, "disarm", 0)
    print(undo, disarm, f"{fleet.orders().count(None)} devices are on their default")
    return verdict(
        False, f"{evidence} ({replies[0][1].get('error')}); `node remove` exits {undo[0]}, and `disarm` {disarm[0]}"
    )
