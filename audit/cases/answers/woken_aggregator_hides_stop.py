"""An aggregator is paused, cut off, and misses the emergency stop. It wakes to the messages from before the cut."""

import signal
import time

from harness import network
from harness.api import call

from ..case import Stage, Wrong, need, timed_case, verdict

NODE, TRIES = "aggregator:1", 3


@timed_case
def woken_aggregator_hides_stop(stage: Stage) -> Wrong | None:
    """An answer must have the stop of 2 s before, or `settings_stale`. The control has the cut, and no pause."""
    cluster, _ = stage.started([20])
    hidden = 0
    for _ in range(TRIES):
        cluster.cli("status", "--wait", "60")
        if not stage.control:
            cluster.running[NODE].send_signal(signal.SIGSTOP)
        time.sleep(1)
        network.cut(cluster, [NODE], set(cluster.nodes) - {NODE})
        status, reply, _ = call(cluster, "/v1/emergency-stop", b"")
        need(status == 200, reply)
        time.sleep(2)
        cluster.running[NODE].send_signal(signal.SIGCONT)
        status, reply, _ = call(cluster, "/v1/regions/0", api=cluster.apis[NODE])
        hidden += status == 200 and reply["armed"] and not reply["settings_stale"]
        network.heal()
        cluster.order("resume")
        time.sleep(3)
    return verdict(not hidden, f"{hidden} of {TRIES} answers said `armed` without `settings_stale`")
