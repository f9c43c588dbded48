"""A client of the live stream that reconnects must be told of every revision that it has missed.

It reads again whatever `revised` names. While it is away for 90 s, devices hand in a backlog that is 9 minutes and 45 s
old. In the control the backlog is 5 minutes old.
"""

import json
import time

from harness import Deployment, Json, wait_for

from ..case import Stage, Wrong, long_case, need, verdict
from .metered import hand_in, reporting, started, windows

SIZES, AWAY_S = [10], 90


def follow(cluster: Deployment, known: dict[int, Json], seconds: float) -> None:
    """Keeps each window's revision, as api.md says."""
    named: list[Json] = []
    until = time.monotonic() + seconds
    with cluster.open("/v1/feeders/live?ids=0") as stream:
        for line in stream:
            if line.startswith(b"data:"):
                event = json.loads(line[5:])
                known |= {it["window_start"]: it for it in event["windows"]}
                named += event.get("revised") or ()
            if time.monotonic() > until:
                break
    for times in named:
        found = wait_for("a range", lambda: windows(cluster, times["from"], times["to"]))  # noqa: B023
        known |= {it["window_start"]: it for it in found}


@long_case
def reconnect_misses_revisions(stage: Stage) -> Wrong | None:
    cluster = started(stage, SIZES)
    meters = reporting(cluster, SIZES)
    start = meters.now_ms() // 200 * 200 - (295_000 if stage.control else 580_000)
    known: dict[int, Json] = {}

    def mine() -> list[Json]:
        return [it for at, it in known.items() if start <= at < start + 2000]

    hand_in(meters, start, meters.all[:5])
    follow(cluster, known, 4)
    need([it["revision"] for it in mine()] == [5] * 10, "the first stream didn't name the first backlog")
    hand_in(meters, start, meters.all[5:])
    time.sleep(AWAY_S)
    follow(cluster, known, 10)
    short = [it for it in mine() if it["revision"] < 10 and not it["stale"]]
    return verdict(not short, f"the client is left with {len(short)} of 10 windows short and unmarked")
