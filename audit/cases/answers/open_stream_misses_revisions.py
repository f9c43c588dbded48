"""A live stream that stays open must carry or name every revision, also of windows that grew old meanwhile.

The aggregators are cut off from the gateways for 90 s. Meanwhile devices hand in a backlog that is 9 minutes and 45 s
old. In the control the backlog is 5 minutes old.
"""

import json
import threading
import time

from harness import Json, wait_for
from harness.network import cut, heal

from ..case import Stage, Wrong, long_case, need, verdict
from .metered import hand_in, reporting, started, windows

SIZES, CUT_S = [10], 90


@long_case
def open_stream_misses_revisions(stage: Stage) -> Wrong | None:
    cluster = started(stage, SIZES)
    meters = reporting(cluster, SIZES)
    start = meters.now_ms() // 200 * 200 - (295_000 if stage.control else 580_000)
    events: list[Json] = []

    def listen() -> None:
        with cluster.open("/v1/feeders/live?ids=0") as stream:
            events.extend(json.loads(line[5:]) for line in stream if line.startswith(b"data:"))

    def counted() -> list[int]:
        return [it["revision"] for it in windows(cluster, start, start + 2000) if not it["stale"]]

    (listener := threading.Thread(target=listen, daemon=True)).start()
    hand_in(meters, start, meters.all[:5])
    wait_for("the first backlog's count", lambda: counted() == [5] * 10, 10)
    time.sleep(2)
    cut(cluster, cluster.named("aggregator"), cluster.named("gateway"))
    before = len(events)
    hand_in(meters, start, meters.all[5:])
    time.sleep(CUT_S)
    heal()
    wait_for("the second backlog's count", lambda: counted() == [10] * 10)
    time.sleep(15)
    need(listener.is_alive(), "the stream has ended")
    named = [range(it["from"], it["to"]) for event in events[before:] for it in event.get("revised") or ()]
    carried = {it["window_start"] for event in events[before:] for it in event["windows"] if it["revision"] == 10}
    missed = [at for at in range(start, start + 2000, 200) if at not in carried and not any(at in it for it in named)]
    return verdict(not missed, f"of 10 windows that rose from 5 readings to 10, the stream left out {len(missed)}")
