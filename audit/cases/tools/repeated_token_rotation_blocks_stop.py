"""`rotate tokens` is run three times before any node restarts. In the control it is run twice.

The operator must still be able to stop the fleet with `--dir`. To refuse a run is right too.
"""

from harness import within
from harness.tools import attempt

from ..case import Stage, Wrong, case, verdict


@case
def repeated_token_rotation_blocks_stop(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([2, 2])
    for _ in range(2 if stage.control else 3):
        attempt(cluster, "rotate", "tokens")
    stop, wait = attempt(cluster, "emergency-stop"), attempt(cluster, "status", "--wait", 10)
    within(4, lambda: not fleet.commanded())
    return verdict(
        not (stop.code or wait.code or fleet.commanded()),
        f"`emergency-stop` exits {stop.code}, `status --wait` exits {wait.code}, "
        f"and {fleet.commanded()} of 4 devices obey",
    )
