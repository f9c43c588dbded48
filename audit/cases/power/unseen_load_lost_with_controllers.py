"""A site that only relays had heard is offline. Its feeder's limit must allow for it, whichever controller commands.

Control: no node fails.
"""

from signal import SIGKILL

from harness import Deployment, Fleet

from ..case import Stage, Wrong, timed_case
from .unseen_load_erased_by_another import keeps_limit_after


@timed_case
def unseen_load_lost_with_controllers(stage: Stage) -> Wrong | None:
    """Both controllers restart at once."""

    def event(cluster: Deployment, _: Fleet) -> None:
        cluster.end_nodes(SIGKILL, *cluster.named("controller"))
        cluster.start_nodes(*cluster.named("controller"))

    return keeps_limit_after(stage, event, 5)
