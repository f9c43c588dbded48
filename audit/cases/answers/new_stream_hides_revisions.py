"""A feeder is offline for 15 s. A client's aggregator then dies, and the client opens a live stream at the other.

The backlog comes only now. The client must end with every window's last revision, if it reads again what the events
name. In the control no aggregator dies, and the client keeps its stream.
"""

import contextlib
import json
import threading
import time
from http.client import HTTPException
from signal import SIGKILL

from harness import Json, wait_for
from harness.api import now_ms

from ..case import Stage, Wrong, case, need, verdict

DEVICES, OUTAGE_S = 10, 15


@case
def new_stream_hides_revisions(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([DEVICES, DEVICES])
    survivor = cluster.apis["aggregator:1"]
    events: list[Json] = []

    def follow(api: str) -> None:
        with contextlib.suppress(OSError, HTTPException):
            stream = cluster.open("/v1/feeders/live?ids=0", api)
            events.extend(json.loads(line[5:]) for line in stream if line.startswith(b"data:"))

    def wait_for_events() -> None:
        seen = len(events)
        wait_for("events", lambda: len(events) > seen + 10)

    threading.Thread(target=follow, args=[cluster.api], daemon=True).start()
    wait_for_events()
    start = now_ms(cluster) // 200 * 200
    offline = set(range(DEVICES))
    fleet.delay_s = lambda device, port: None if device in offline else 0
    time.sleep(OUTAGE_S)
    if not stage.control:
        cluster.end_nodes(SIGKILL, "aggregator:0")
        threading.Thread(target=follow, args=[survivor], daemon=True).start()
        wait_for_events()
    before_backlog = len(events)
    offline.clear()
    wait_for("the backlog", lambda: all(len(device.unacked) < 10 for device in fleet.devices.values()))

    windows = cluster.pages("/v1/feeders/windows?ids=0&", "windows", start, start + 3000, survivor)
    wait_for_events()
    carried = {it["window_start"]: it["revision"] for event in events for it in event["windows"]}
    short = [it["window_start"] for it in windows if carried.get(it["window_start"]) != it["revision"]]
    need(short, "the outage left no backlog")
    named = [range(it["from"], it["to"]) for event in events[before_backlog:] for it in event.get("revised", [])]
    unnamed = [window for window in short if not any(window in times for times in named)]
    return verdict(not unnamed, f"the streams left out {len(unnamed)} of {len(short)} last revisions in silence")
