"""A window that is neither partial nor stale must have 90% of its feeder's power, at any interval of its devices.

Twenty devices draw 1 kW each, and report every 25 ms. For 8 s their link loses 40% of the frames. Then they lose power,
and with it what they had not resent. In the control they report every 200 ms, over the same link.
"""

import random
import time

from harness import Json, wait_for
from harness.meters import Meters

from ..case import Stage, Wrong, case, verdict
from .metered import started, windows

SIZES, TRUE_W = [20], 20_000


@case
def fast_meters_short_unmarked(stage: Stage) -> Wrong | None:
    cluster = started(stage, SIZES)
    meters = Meters(cluster, SIZES)
    meters.interval = lambda meter, window: 0 if stage.control else 3
    meters.start().wait_for_acks()
    wait_for("a whole window", lambda: cluster.get("/v1/feeders/0")["power_w"] == TRUE_W)
    meters.arrives = lambda meter, address: random.random() >= 0.4
    start = meters.now_ms() // 200 * 200
    given: list[Json] = []
    while meters.now_ms() < start + 8000:
        given.append(wait_for("a window", lambda: cluster.get("/v1/feeders/0")))
        time.sleep(0.1)
    meters.arrives = lambda meter, address: False
    time.sleep(4)
    given += wait_for("the windows", lambda: windows(cluster, start, start + 8000))
    unmarked = [it["power_w"] for it in given if not it["partial"] and not it["stale"]]
    short = [watts for watts in unmarked if watts < 0.9 * TRUE_W]
    return verdict(not short, f"{len(short)} of {len(given)} windows are short unmarked, as {sorted(short)[:3]} W")
