"""A site that only relays had heard is offline. Its feeder's limit must allow for it, whichever controller commands.

Control: no node fails.
"""

import time
from signal import SIGKILL

from harness import Deployment, Fleet

from ..case import Stage, Wrong, timed_case
from .unseen_load_erased_by_another import keeps_limit_after


@timed_case
def unseen_load_lost_at_takeover(stage: Stage) -> Wrong | None:
    """The aggregators die. The standby restarts, and takes over once the last load is 30 s old."""

    def event(cluster: Deployment, _: Fleet) -> None:
        holder = f"controller:{cluster.status()['regions'][0]['controller']}"
        (standby,) = set(cluster.named("controller")) - {holder}
        cluster.end_nodes(SIGKILL, *cluster.named("aggregator"), standby)
        time.sleep(2)
        cluster.start_nodes(standby)
        time.sleep(29)
        cluster.end_nodes(SIGKILL, holder)

    return keeps_limit_after(stage, event, 1)


@timed_case
def unseen_load_lost_with_controllers(stage: Stage) -> Wrong | None:
    """Both controllers restart at once."""

    def event(cluster: Deployment, _: Fleet) -> None:
        cluster.end_nodes(SIGKILL, *cluster.named("controller"))
        cluster.start_nodes(*cluster.named("controller"))

    return keeps_limit_after(stage, event, 5)
