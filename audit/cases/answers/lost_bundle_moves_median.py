"""If over half of the meters that were heard agree, `median_hz` must lie among them, or be marked `median_partial`.

Twenty sound meters report every 25 ms, and two that are stuck at 45 Hz every 200 ms. Once in 2.2 s the link loses the
one bundle with the sound meters' first readings of a window. In the control it loses their second readings.
"""

import time

from harness import wait_for
from harness.meters import Meters

from ..case import Stage, Wrong, case, verdict
from .metered import started

SIZES, STUCK = [22], (20, 21)


@case
def lost_bundle_moves_median(stage: Stage) -> Wrong | None:
    cluster = started(stage, SIZES)
    meters = Meters(cluster, SIZES)
    meters.interval = lambda meter, window: 0 if meter.id in STUCK else 3
    meters.values = lambda meter, time_ms: {"mhz": 45_000 if meter.id in STUCK else 50_000}
    meters.sends_live = lambda it: it.device in STUCK or (it.time // 200 % 11, it.slot) != (0, stage.control)
    meters.start().wait_for_acks()
    time.sleep(2)
    until, wrong = time.monotonic() + 20, set()
    while time.monotonic() < until:
        for it in wait_for("windows", lambda: cluster.get("/v1/regions/windows?from=-2s"))["windows"]:
            if it["median_hz"] not in (50, None) and not it["median_partial"] and not it["stale"]:
                wrong.add(it["window_start"])
    return verdict(not wrong, f"{len(wrong)} windows were given with the stuck meters' frequency, unmarked")
