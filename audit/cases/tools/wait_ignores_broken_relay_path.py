"""The controllers can't reach relay:1, so all commands go through relay:0.

`status --wait` must not say that a node can be spared. If it does, relay:0 is stopped for 5 s, as for an upgrade. The
control breaks no path.
"""

import time
from signal import SIGTERM

from harness import Trace
from harness.network import drop
from harness.tools import attempt

from ..case import Stage, Wrong, case, need, verdict


@case
def wait_ignores_broken_relay_path(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([20, 20])
    time.sleep(10)
    relay, controllers = (
        cluster.host("relay:1"),
        "{ " + ", ".join(map(cluster.host, cluster.named("controller"))) + " }",
    )
    if not stage.control:
        drop(f"ip saddr {controllers} ip daddr {relay}", f"ip saddr {relay} ip daddr {controllers}")
    time.sleep(15)
    need(fleet.commanded() == 40, "not all have commands")
    code, said = attempt(cluster, "status", "--wait", "10")
    if code:
        return verdict(not stage.control, f"`status --wait` exits {code}")
    cluster.end_nodes(SIGTERM, "relay:0")
    trace = Trace(lambda: fleet.commanded(), 5)
    warnings = [line for line in said.splitlines() if "LOSING" in line]
    return verdict(
        min(trace.values) == 40,
        f"`status --wait` exits 0, and prints {warnings}; without relay:0, "
        f"{min(trace.values)} of 40 devices are commanded",
    )
