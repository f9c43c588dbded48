"""One relay gets SIGHUP in place of its restarts during `rotate devices`, so it lacks the new keys.

`status --wait` must not pass, or the fleet must stay under control without the other relay. The control restarts both.
"""

import time
from signal import SIGHUP, SIGTERM

from harness import Trace, wait_for
from harness.tools import attempt

from ..case import Stage, Wrong, case, verdict


@case
def wait_ignores_missed_keys(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([4] * 3)
    for restarted in (cluster.named("gateway") + cluster.named("relay"), cluster.named("relay")):
        cluster.cli("rotate", "devices")
        for name in restarted:
            if name == "relay:0" and not stage.control:
                cluster.running[name].send_signal(SIGHUP)
            else:
                cluster.end_nodes(SIGTERM, name)
                cluster.start_nodes(name)
                cluster.wait_until_healthy()
                time.sleep(1)
    wait_for("the new keys", lambda: cluster.status()["key_change"]["devices_changed"] == 12)
    fleet.wait_until_steady()
    if attempt(cluster, "status", "--wait", seconds=10).code:
        return verdict(not stage.control, "`status --wait` doesn't pass")
    cluster.end_nodes(SIGTERM, "relay:1")
    least = min(Trace(fleet.commanded, 8).values)
    return verdict(least == 12, f"`status --wait` exits 0; without relay:1, {least} of 12 devices stay commanded")
