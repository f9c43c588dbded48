"""One step of a rolling restart."""

import time
from signal import SIGTERM

from harness import Deployment, Fleet
from harness.tools import attempt

from ..case import Stage, Wrong, verdict


def stop_after_wait(stage: Stage, cluster: Deployment, fleet: Fleet, name: str) -> Wrong | None:
    """If `status --wait` passes, readings must be acked without that node."""
    if attempt(cluster, "status", "--wait", seconds=10).code:
        return verdict(not stage.control, "`status --wait` doesn't pass")
    cluster.end_nodes(SIGTERM, name)
    time.sleep(5)
    acked, count = fleet.acked_within(10), len(fleet.devices)
    return verdict(acked == count, f"`status --wait` exits 0; without {name}, {acked} of {count} devices get acks")
