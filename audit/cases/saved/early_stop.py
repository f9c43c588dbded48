"""A stop in which the coordinators go 40 s before the rest."""

from signal import SIGTERM

from harness import Deployment, Fleet

from ..case import Stage


def stop_coordinators_first(stage: Stage, cluster: Deployment, fleet: Fleet) -> dict[int, list[int]]:
    """The control stops all together. Returns the readings that were acked in the last 10 s."""
    fleet.collect(15)
    if not stage.control:
        cluster.end_nodes(SIGTERM, *cluster.named("coordinator"))
    fleet.collect(150)
    acked = fleet.collect(50)
    cluster.stop()
    return acked
