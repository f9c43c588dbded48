"""`rotate tokens` is run three times, and only the coordinators restart in between. The control runs it twice.

`status --wait`, which a roll needs, must still pass. To refuse a run is right too.
"""

from signal import SIGTERM

from harness.tools import attempt

from ..case import Stage, Wrong, case, verdict


@case
def missed_token_rotations_lock_node(stage: Stage) -> Wrong | None:
    cluster, _ = stage.started([2, 2])
    for _run in range(2 if stage.control else 3):
        attempt(cluster, "rotate", "tokens")
        cluster.end_nodes(SIGTERM, *cluster.named("coordinator"))
        cluster.start_nodes(*cluster.named("coordinator"))
        wait = attempt(cluster, "status", "--wait", 20, seconds=40)
    return verdict(not wait.code, f"`status --wait` exits {wait.code}")
