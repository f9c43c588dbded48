"""A relay gets step 3 of `rotate command` before any controller has step 2, and pauses just after its start.

Devices must stay under control. The moment is a race, so it has several tries. In the control the relay doesn't pause.
"""

import time
from signal import SIGCONT, SIGSTOP, SIGTERM

from harness import soon

from ..case import Stage, Wrong, case, verdict


@case
def paused_relay_hands_out_held_list(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([4, 4])
    for _ in range(3):
        cluster.cli("rotate", "command")
    for after_s in (0.1, 0.15, 0.05, 0.2, 0.1, 0.3, 0.15):
        cluster.end_nodes(SIGTERM, "relay:0")
        cluster.start_nodes("relay:0")
        time.sleep(after_s)
        if not stage.control:
            cluster.running["relay:0"].send_signal(SIGSTOP)
        time.sleep(2.2)
        cluster.running["relay:0"].send_signal(SIGCONT)
        time.sleep(2)
        if not any("the new command key" in lack for lack in cluster.status()["cannot_spare"]):
            break
    time.sleep(15)
    soon(lambda: fleet.commanded() == 8)
    count = fleet.commanded()
    return verdict(count == 8, f"{count} of 8 devices follow, and `cannot_spare` is {cluster.status()['cannot_spare']}")
