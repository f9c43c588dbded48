"""A window of 1 min that is not stale must have every reading that was acked before the request.

Devices hand in a backlog of a minute that began over 10 minutes ago. A client asks for that minute by its first second,
so it gets the window that overlaps the range. The last questions go to an aggregator that has just been cut off from
the gateways. In the control the client names the whole minute.
"""

import time

from harness import wait_for
from harness.meters import SAVED, Sample
from harness.network import cut

from ..case import Stage, Wrong, case, need, verdict
from .metered import reporting, started, windows

SIZES = [10]


@case
def old_minute_lacks_acked_readings(stage: Stage) -> Wrong | None:
    cluster = started(stage, SIZES)
    meters = reporting(cluster, SIZES)
    wait_for("a minute's second ten seconds", lambda: 11_000 <= meters.now_ms() % 60_000 <= 20_000)
    minute, began, asks = meters.now_ms() // 60_000 * 60_000 - 600_000, time.monotonic(), 0
    old: list[Sample] = []
    short: list[int] = []
    for until_s in 10, 13:
        while (passed_s := time.monotonic() - began) < until_s:
            while len(old) < 50 * passed_s:
                at = minute + 40_000 + len(old) * 20
                old += meters.backlog(at, at + 200)
            acked = sum(it.verdict == SAVED for it in old)
            found = windows(cluster, minute, minute + (60_000 if stage.control else 1000), "&step=1min")
            asks += len(found)
            short += [acked - it["revision"] for it in found if it["revision"] < acked and not it["stale"]]
            time.sleep(0.01)
        cut(cluster, ["aggregator:0"], cluster.named("gateway"))
    need(acked > 200 and asks, "the backlog was not acked, or no minute was given")
    return verdict(not short, f"{len(short)} of {asks} answers lack up to {max(short, default=0)} readings, unmarked")
