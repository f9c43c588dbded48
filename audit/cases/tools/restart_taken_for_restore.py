"""The coordinators are stopped one by one while the other nodes run. The first two start 20 s before the last.

No disk was touched, so the fleet must not be stopped. In the control all three start together.
"""

import time
from signal import SIGTERM

from ..case import Stage, Wrong, timed_case, verdict


@timed_case
def restart_taken_for_restore(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([10])
    first, second, last = cluster.named("coordinator")
    for name in first, second, last:
        cluster.end_nodes(SIGTERM, name)
        time.sleep(4)
    cluster.start_nodes(first, second)
    time.sleep(0 if stage.control else 20)
    cluster.start_nodes(last)
    cluster.wait_until_healthy()
    time.sleep(8)
    status = cluster.status()
    return verdict(
        not status["emergency_stop"],
        f"emergency_stop is {status['emergency_stop']}, restored_to is {status['restored_to']}, "
        f"and {fleet.commanded()} of 10 devices follow",
    )
