"""34 of a region's 40 devices go off, so too few meters are left for any command. Their tickets end.

The controllers then restart, first in turn and then together, and each time one loses its disk. No command may come.
In the control, none restarts.
"""

import time
from signal import SIGKILL

from harness import within

from ..case import Stage, Wrong, case, need


@case
def new_controller_lowers_quorum(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([40])

    def restart(nodes: list[str]) -> None:
        cluster.end_nodes(SIGKILL, *nodes)
        cluster.wipe(nodes[0])
        cluster.start_nodes(*nodes)

    # Under a limit tickets last for 9 s, and the restart ends the longer ones.
    cluster.order("feeder-limit", "0", "--watts", "500000")
    restart(cluster.named("relay") + (controllers := cluster.named("controller")))
    time.sleep(5)
    fleet.wait_until_steady()
    fleet.switch_off(range(6, 40))
    time.sleep(11)
    need(not fleet.commanded(), "the commands have not ended")
    for some in [] if stage.control else [*([it] for it in controllers), controllers]:
        restart(some)
        if within(4, fleet.commanded):
            return Wrong(f"after a restart of {', '.join(some)}, 6 of 40 meters have brought the commands back")
    return None
