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


@case
def silent_node_misses_token_rotations(stage: Stage) -> Wrong | None:
    """One node of each role that checks tokens is down, so the third run needs force. In the control all run."""
    cluster, _ = stage.started([2, 2])
    silent = [] if stage.control else ["coordinator:2", "aggregator:1"]
    cluster.end_nodes(SIGTERM, *silent)
    for _run in range(2):
        cluster.cli("rotate", "tokens")
    running = [name for name in cluster.running if name.startswith(("coordinator", "aggregator"))]
    cluster.end_nodes(SIGTERM, *running)
    cluster.start_nodes(*running)
    cluster.wait_until_healthy()
    code, said = attempt(cluster, "rotate", "tokens")
    is_right = bool(code) == bool(silent) and all(name in said for name in silent)
    forced = attempt(cluster, "rotate", "tokens", "--force")
    return verdict(is_right and not forced.code, f"it exits {code} with {said!r}, and {forced.code} with --force")
