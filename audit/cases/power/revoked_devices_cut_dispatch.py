"""Every second device of a region is revoked under a dispatch of a sixth of its reserve.

The others have room for it, and must meet it within 20 s. In the control the revoked are one whole feeder.
"""

import statistics
import time

from harness import Trace

from ..case import Stage, Wrong, timed_case, verdict
from ..dispatch import dispatch


@timed_case
def revoked_devices_cut_dispatch(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.settled([30, 30])
    dispatch(cluster, 30_000)
    time.sleep(2)
    cluster.enrol_rows(f"{id},,,revoke" for id in (range(30) if stage.control else range(0, 60, 2)))
    time.sleep(22)
    given_w = statistics.median(Trace(fleet.given_w, 4).values)
    reserve_w = cluster.get("/v1/regions/0")["reserve_up_w"]
    return verdict(
        abs(given_w - 30_000) < 1500,
        f"from 22 to 26 s after the revocation it gives {given_w:.0f} W of 30,000, with a reserve of {reserve_w} W",
    )
