"""A coordinator that is catching up while the others are restored must serve once it reaches them again.

coordinator:2 gets a new disk, and a firewall passes only its UDP. Then it is cut off altogether, so the restore's first
step can't stop it. After the restore the network is mended, and another coordinator dies.
In the control coordinator:2 is restarted when the network is mended.
"""

import time
from signal import SIGKILL, SIGTERM

from harness import wait_for, within
from harness.api import call
from harness.network import cut, heal
from harness.procedures import back_up
from harness.tools import attempt

from ..case import Stage, Wrong, case, verdict

LATE = "coordinator:2"


@case
def raft_wedge(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([8])
    backup, others = back_up(cluster), [name for name in cluster.nodes if name != LATE]
    # A busy day's log, in short.
    for watts in range(50_000, 50_200):
        call(cluster, "/v1/feeders/0/limit", {"limit_w": watts})
    cluster.end_nodes(SIGTERM, LATE)
    cluster.wipe(LATE)
    cut(cluster, [LATE], others, "meta l4proto tcp")
    cluster.start_nodes(LATE)
    time.sleep(5)
    cut(cluster, [LATE], others)
    cluster.end_nodes(SIGTERM, *others)
    time.sleep(3)
    for name in ("coordinator:0", "coordinator:1"):
        (cluster.home(name) / "data/raft.log").write_bytes(backup)
    cluster.start_nodes(*others)
    wait_for("the restore", lambda: cluster.status()["restored_to"])
    fleet.collect(10)
    cluster.order("resume")
    heal()
    if stage.control:
        cluster.end_nodes(SIGTERM, LATE)
        cluster.start_nodes(LATE)
    if (waited := attempt(cluster, "status", "--wait", "60")).code:
        return Wrong(f"a minute after the mending: {waited.said.splitlines()[-1]}")
    cluster.end_nodes(SIGKILL, "coordinator:0")
    takes_orders = within(45, lambda: attempt(cluster, "disarm", "0").code == 0)
    return verdict(takes_orders, f"without coordinator:0, orders are taken: {takes_orders}")
