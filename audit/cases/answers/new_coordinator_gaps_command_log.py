"""A coordinator is added while the standby controller is down.

The lease holder runs on, so the command log must have no gap. The control adds no coordinator.
"""

import time
from signal import SIGTERM

from harness.procedures import add_node
from harness.tools import attempt

from ..case import Stage, Wrong, need, timed_case, verdict


@timed_case
def new_coordinator_gaps_command_log(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([15, 15])
    cluster.end_nodes(SIGTERM, "controller:1")
    time.sleep(5)
    start = max(fleet.saved[0])
    time.sleep(2)
    if not stage.control:
        add_node(cluster, "coordinator:3", 0, "127.0.1.30")
    time.sleep(8)
    end = max(fleet.saved[0])
    time.sleep(3)
    code, _ = attempt(cluster, "export", "commands", "--from", start, "--to", end, "--out", stage.folder / "out.csv")
    log = cluster.get(f"/v1/commands?from={start}&to={end}")
    epochs, numbers = ({it[key] for it in log["commands"]} for key in ("epoch", "seq"))
    need(len(epochs) == 1, "the lease has changed")
    return verdict(
        not log["gaps"] and not code,
        f"the log has {len(numbers)} of the one epoch's {max(numbers) - min(numbers) + 1} commands, and names gaps of "
        f"{[b - a for a, b in log['gaps']]} ms; `export commands` exits {code}",
    )
