"""34 of a region's 40 devices go off, so too few meters are left for any command. Their tickets end.

The controllers then restart, first in turn and then together, and each time one loses its disk. Then all lose theirs.
No command may come. In the control, none restarts.
"""

import time
from collections.abc import Callable
from signal import SIGKILL

from harness import Deployment, Fleet, within

from ..case import Stage, Wrong, case, need

Restart = tuple[list[str], list[str]]
"""The nodes that restart together, and those of them that lose their disks."""


def restart(cluster: Deployment, nodes: list[str], wiped: list[str]) -> None:
    cluster.end_nodes(SIGKILL, *nodes)
    for node in wiped:
        cluster.wipe(node)
    cluster.start_nodes(*nodes)


def begin_outage(cluster: Deployment, fleet: Fleet) -> None:
    """Of all but 6 of feeder 0's 40 devices. It returns once their tickets have ended."""
    # Under a limit tickets last for 9 s, and the restart ends the longer ones.
    cluster.order("feeder-limit", "0", "--watts", "500000")
    restart(cluster, cluster.named("relay") + cluster.named("controller"), ["relay:0"])
    time.sleep(5)
    fleet.wait_until_steady()
    fleet.switch_off(range(6, 40))
    time.sleep(11)
    need(not fleet.commanded(), "the commands have not ended")


def restart_in_an_outage(stage: Stage, restarts: Callable[[list[str], list[str]], list[Restart]]) -> Wrong | None:
    """`restarts` is given the controllers and the relays."""
    cluster, fleet = stage.started([40])
    controllers, relays = cluster.named("controller"), cluster.named("relay")
    begin_outage(cluster, fleet)
    for nodes, wiped in [] if stage.control else restarts(controllers, relays):
        restart(cluster, nodes, wiped)
        if within(4 if set(nodes).isdisjoint(relays) else 10, fleet.commanded):
            return Wrong(f"after a restart of {', '.join(nodes)}, 6 of 40 meters have brought the commands back")
    return None


@case
def new_controller_lowers_quorum(stage: Stage) -> Wrong | None:
    def restarts(controllers: list[str], _: list[str]) -> list[Restart]:
        return [*(([it], [it]) for it in controllers), (controllers, controllers[:1]), (controllers, controllers)]

    return restart_in_an_outage(stage, restarts)
