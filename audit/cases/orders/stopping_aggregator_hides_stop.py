"""An aggregator is cut off, and misses the emergency stop. It is stopped in order while a request waits for word."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import network
from harness.api import call

from ..case import Stage, Wrong, need, timed_case, verdict

NODE, TRIES = "aggregator:1", 4
"""The reply races the end of the process."""


@timed_case
def stopping_aggregator_hides_stop(stage: Stage) -> Wrong | None:
    """An answer must have the stop of 0.6 s before, or `settings_stale`. The control stops no aggregator."""
    cluster, _ = stage.started([20])
    paths, hidden = ("/v1/settings", "/v1/regions/0"), list[str]()
    for _ in range(TRIES):
        cluster.cli("status", "--wait", "60")
        network.cut(cluster, [NODE], set(cluster.nodes) - {NODE})
        status, reply, _ = call(cluster, "/v1/emergency-stop", b"")
        need(status == 200, reply)
        time.sleep(0.6)
        with ThreadPoolExecutor() as pool:
            replies = {path: pool.submit(call, cluster, path, api=cluster.apis[NODE]) for path in paths}
            time.sleep(0.1)
            if not stage.control:
                cluster.end_nodes(signal.SIGTERM, NODE)
        for path, (status, reply, _) in ((path, it.result()) for path, it in replies.items() if not it.exception()):
            is_running = reply.get("armed") or reply.get("emergency_stop") is False
            hidden += [path] * bool(status == 200 and is_running and not reply.get("settings_stale"))
        network.heal()
        cluster.order("resume")
        if not stage.control:
            cluster.start_nodes(NODE)
        cluster.wait_until_healthy()
    return verdict(not hidden, f"in {TRIES} tries, {len(hidden)} unmarked answers lacked the stop: {hidden}")
