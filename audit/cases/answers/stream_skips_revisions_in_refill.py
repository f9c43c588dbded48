"""A live stream must carry each window's last revision, or name the window in `revised` after it has changed.

Half of the devices are offline for 5 s. Meanwhile aggregator 0 restarts, and its refill is slow, since what it sends
to the gateways takes 1.5 s. A client streams from it, and reads the first `revised` range from aggregator 1. Then the
backlog comes, and the link is mended. In the control the aggregator doesn't restart.
"""

import json
import threading
import time
from http.client import HTTPException
from signal import SIGKILL

from harness import wait_for
from harness.delay_line import DelayLine
from harness.readings import windows

from ..case import Stage, Wrong, need, timed_case, verdict

NODE = "aggregator:0"


@timed_case
def stream_skips_revisions_in_refill(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.settled([10] * 4)
    line, owed, missed = DelayLine(1.5), 0, 0
    carried: dict[tuple[int, int], int] = {}
    named: list[tuple[float, range]] = []

    def listen() -> None:
        while True:
            try:
                for text in cluster.open("/v1/feeders/live", cluster.apis[NODE]):
                    if text.startswith(b"data:"):
                        event = json.loads(text[5:])
                        carried.update({(it["id"], it["window_start"]): it["revision"] for it in event["windows"]})
                        named.extend((time.monotonic(), range(it["from"], it["to"])) for it in event.get("revised", []))
            except (OSError, HTTPException):
                time.sleep(0.02)

    threading.Thread(target=listen, daemon=True).start()
    for _ in range(2):
        line.between(cluster, [NODE], cluster.named("gateway"))
        fleet.delay_s = lambda device, port: None if device % 2 and port in cluster.gateway_ports() else 0
        start = round(time.time() * 5 + 2) * 200
        time.sleep(3)
        if not stage.control:
            cluster.end_nodes(SIGKILL, NODE)
            named.clear()
            cluster.start_nodes(NODE)
        wait_for("the stream's first range", lambda: named, 10)
        first = windows(cluster, start, start + 2000, api=cluster.apis["aggregator:1"])
        before = {(it["id"], it["window_start"]): it["revision"] for it in first if not it["stale"]}
        fleet.delay_s, read = lambda device, port: 0, time.monotonic()
        time.sleep(4)
        line.end()
        time.sleep(20)
        for it in windows(cluster, start, start + 2000, api=cluster.apis[NODE]):
            key = it["id"], it["window_start"]
            if it["revision"] > before.get(key, it["revision"]):
                is_named = any(at > read and key[1] in times for at, times in named)
                owed, missed = owed + 1, missed + (carried.get(key, 0) < it["revision"] and not is_named)
    need(owed, "no window was revised")
    return verdict(not missed, f"of {owed} windows that a backlog revised, {missed} were neither carried nor named")
