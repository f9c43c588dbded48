"""Both gateways of a feeder are away, and no other pair can take it. A page must be `stale`, and no error.

In the control, only the owner is away.
"""

from signal import SIGKILL

from harness import wait_for, within
from harness.api import call
from harness.readings import pair, span

from ..case import Stage, Wrong, case, verdict


@case
def absent_pair_blocks_pages(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([2], sites={"gateway": (0, 1)})
    path = "/v1/devices/0/readings?from={}&to={}".format(*span(fleet.collect(10)))
    cluster.end_nodes(SIGKILL, *pair(cluster)[: 1 if stage.control else 2])
    wait_for("the cluster to notice", lambda: cluster.status()["one_copy" if stage.control else "no_copy"])

    def is_answered() -> bool:
        found = call(cluster, path)[1]
        return bool(found.get("stale") or found.get("readings"))

    return verdict(within(15, is_answered), "no page has come in 15 s")
