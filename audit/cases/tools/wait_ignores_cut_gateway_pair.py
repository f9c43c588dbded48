"""Two of three gateways can't reach each other, so every pair has the third.

`status --wait` must not say that a node can be spared. If it does, the third is stopped, as for an upgrade, and
readings must still be acked. The control breaks no path.
"""

import time
from signal import SIGTERM

from harness.network import drop
from harness.tools import attempt

from ..case import Stage, Wrong, case, verdict


@case
def wait_ignores_cut_gateway_pair(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([10] * 3)
    one, other = cluster.host("gateway:0"), cluster.host("gateway:2")
    if not stage.control:
        drop(f"ip saddr {one} ip daddr {other}", f"ip saddr {other} ip daddr {one}")
    time.sleep(20)
    code, said = attempt(cluster, "status", "--wait", "10")
    if code:
        return verdict(not stage.control, f"`status --wait` exits {code}")
    cluster.end_nodes(SIGTERM, "gateway:1")
    time.sleep(3)
    acked, shown = fleet.acked_within(15), [line for line in said.splitlines() if "site" in line]
    return verdict(
        acked == 30,
        f"`status --wait` exits 0, and prints {shown}; without gateway:1, {acked} of 30 devices get an ack in 15 s",
    )
