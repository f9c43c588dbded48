"""A live event must have every reading that was acked 1.2 s before it was sent, or be marked.

A client reads the stream of an aggregator that doesn't own the region, and whose answers take 0.12 s. That aggregator
is paused twelve times for 2 s. The devices' readings take 1 s, so their windows are current before they are acked.
In the control there is no pause.
"""

import json
import threading
import time
from signal import SIGCONT, SIGSTOP

from harness import Json, wait_for
from harness.delay_line import DelayLine

from ..case import Stage, Wrong, need, timed_case, verdict

DEVICES, PROMISED_S = 10, 1.2


@timed_case
def current_window_lags_unmarked(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([DEVICES], sites={"aggregator": (0, 1, 2)})
    owners = [f"aggregator:{it}" for it in cluster.get("/v1/regions/0")["aggregators"]]
    [asked] = set(cluster.named("aggregator")) - set(owners)
    ports = cluster.gateway_ports()
    fleet.delay_s = lambda device, port: 1 if port in ports else 0
    DelayLine(0.12).between(cluster, owners, [asked])
    time.sleep(5)
    stream = wait_for("a stream", lambda: cluster.open("/v1/regions/live", cluster.apis[asked]))
    events: list[tuple[float, Json]] = []
    acked_at: list[tuple[int, float]] = []
    fleet.on_saved = lambda ms: acked_at.append((ms, time.monotonic()))
    lines = (line for line in stream if line.startswith(b"data:"))
    threading.Thread(
        target=events.extend, args=[((time.monotonic(), json.loads(it[5:])) for it in lines)], daemon=True
    ).start()
    for _pause in range(12):
        time.sleep(4.07)
        if not stage.control:
            cluster.running[asked].send_signal(SIGSTOP)
            time.sleep(2)
            cluster.running[asked].send_signal(SIGCONT)
    time.sleep(2)
    windows = [(at, it) for at, event in list(events) for it in event["windows"]]
    need(any(it["revision"] for _, it in windows), "no window had a reading")
    lags_s = []
    for at, window in windows:
        acks = sorted(at for ms, at in acked_at if window["window_start"] <= ms < window["window_end"])
        if not window["stale"] and window["revision"] < len(acks):
            lags_s.append(at - acks[window["revision"]])
    late = [it for it in lags_s if it > PROMISED_S]
    evidence = (
        f"{len(late)} of {len(windows)} windows lacked readings for up to {max(lags_s, default=0):.2f} s, unmarked"
    )
    return verdict(not late, evidence)
