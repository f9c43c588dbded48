"""One dead link, between the leader and one gateway of three, must not keep a restored cluster from saving readings.

In the control the dead link is to another coordinator.
"""

import time

from harness import wait_for
from harness.network import cut
from harness.procedures import back_up, put_back, start_without

from ..case import Stage, Wrong, case, verdict
from .steps import are_acked, remarks

UNHEARD = "gateway:2"


@case
def one_link_stalls_recovery(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([4, 4, 4])
    backup, coordinators = back_up(cluster), cluster.named("coordinator")
    cluster.stop()
    time.sleep(3)
    put_back(cluster, backup)

    def terms(name: str) -> int:
        return cluster.log_of(name).read_text().count("leading")

    before = {name: terms(name) for name in coordinators}
    cluster.start_nodes(*coordinators)
    leaders = wait_for("a leader", lambda: [name for name in coordinators if terms(name) > before[name]])[:1]
    cut(cluster, [UNHEARD], [name for name in coordinators if name not in leaders][:1] if stage.control else leaders)
    start_without(cluster, *coordinators)
    return verdict(are_acked(fleet, 60), remarks(cluster))
