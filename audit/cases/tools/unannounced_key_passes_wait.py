"""In a cluster's first `rotate command`, the relays get SIGHUP for step 1, and so don't announce the new key.

The roll of step 2 must stop, or leave the fleet under control. The control restarts the relays.
"""

import time
from signal import SIGHUP, SIGTERM

from harness import soon
from harness.procedures import roll
from harness.tools import attempt

from ..case import Stage, Wrong, case, verdict


@case
def unannounced_key_passes_wait(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([4, 4])
    cluster.cli("rotate", "command")
    if stage.control:
        roll(cluster, "relay")
    else:
        for name in cluster.named("relay"):
            cluster.running[name].send_signal(SIGHUP)
    cluster.cli("rotate", "command")
    passed = 0
    for name in cluster.named("controller"):
        cluster.end_nodes(SIGTERM, name)
        cluster.start_nodes(name)
        if attempt(cluster, "status", "--wait", seconds=15).code:
            break
        passed += 1
    time.sleep(10)
    soon(lambda: fleet.commanded() == 8)
    count = fleet.commanded()
    return verdict(count == 8, f"`status --wait` passed after {passed} of 2 restarts; {count} of 8 devices obey")
