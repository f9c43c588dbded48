"""A controller whose commands no device accepts doesn't keep a region from one whose commands they do."""

import contextlib
import subprocess
from signal import SIGHUP, SIGTERM

from harness import Trace, soon

from ..case import Stage, Wrong, case


@case
def old_key_holder_keeps_region(stage: Stage) -> Wrong | None:
    """In step 2 of `rotate command`, one controller is reloaded where it should be restarted."""
    cluster, fleet = stage.started([4, 4])

    def roll(*names: str) -> None:
        for name in names:
            cluster.cli("status", "--wait", "30")
            cluster.end_nodes(SIGTERM, name)
            cluster.start_nodes(name)

    cluster.cli("rotate", "command")
    roll("relay:0", "relay:1")
    fleet.collect(50)
    cluster.cli("rotate", "command")
    roll("controller:1")
    if stage.control:
        roll("controller:0")
    else:
        cluster.running["controller:0"].send_signal(SIGHUP)
    # To refuse the last step, or its roll, is right too.
    with contextlib.suppress(*[] if stage.control else [subprocess.CalledProcessError]):
        cluster.cli("rotate", "command")
        roll("relay:0", "relay:1")
    following = Trace(lambda: sum(order is not None for order in fleet.orders()), 25)
    if following.values[-1] == 0 and not soon(fleet.commanded):
        seconds = following.seconds_with(lambda count: count == 0)
        lacks = cluster.status()["cannot_spare"]
        return Wrong(f"no device has followed a command for {seconds:.0f} s, and `cannot_spare` is {lacks}")
    return None
