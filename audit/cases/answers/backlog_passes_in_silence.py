"""A feeder is offline for 15 s, and then delivers its backlog.

An export of that time, made during the outage, must say that readings may come, in its file too. A client of the live
stream must end with every window's last revision, if it reads again what the events name. The control has no outage.
"""

import contextlib
import json
import threading
import time
from http.client import HTTPException

from harness import Json, wait_for
from harness.api import now_ms
from harness.tools import export

from ..case import Stage, Wrong, case, need, verdict

DEVICES, OUTAGE_S = 10, 15


@case
def backlog_passes_in_silence(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([DEVICES, DEVICES])
    events: list[Json] = []
    stream = cluster.open("/v1/feeders/live?ids=0")

    def follow() -> None:
        with contextlib.suppress(OSError, HTTPException):
            events.extend(json.loads(line[5:]) for line in stream if line.startswith(b"data:"))

    threading.Thread(target=follow, daemon=True).start()
    wait_for("an event", lambda: events)
    start = now_ms(cluster) // 200 * 200
    end = start + 3000
    offline = set() if stage.control else set(list(fleet.devices)[:DEVICES])
    fleet.delay_s = lambda device, port: None if device in offline else 0
    time.sleep(OUTAGE_S)
    code, said, early = export(cluster, "readings", start, end)
    need(code == 0, said)
    offline.clear()
    wait_for("the backlog", lambda: all(len(device.unacked) < 10 for device in fleet.devices.values()))

    windows = cluster.pages("/v1/feeders/windows?ids=0&", "windows", start, end)
    saved = {it["window_start"]: it["revision"] for it in windows}
    seen = len(events)
    wait_for("more events", lambda: len(events) > seen + 10)
    carried = {it["window_start"]: it["revision"] for event in events for it in event["windows"]}
    named = [range(it["from"], it["to"]) for event in events for it in event.get("revised", [])]
    short = [window for window, revision in saved.items() if carried.get(window) != revision]
    unnamed = [window for window in short if not any(window in times for times in named)]
    lacking = len(export(cluster, "readings", start, end)[2]) - len(early)
    need(stage.control or (short and lacking), "the outage left no backlog")
    is_marked = "readings may still come" in said and "not_final" in early[-1].get("caveats", "")
    return verdict(
        not unnamed and (is_marked or not lacking),
        f"the stream left out {len(unnamed)} last revisions in silence. The export lacked {lacking} readings: {said}",
    )
