"""A feeder is at 90% of its limit, and one of its enrolled devices is off. One file replaces five of the others.

The demand stays the same, so nobody may be curtailed. Control: one file revokes, and a later one enrols.
"""

import statistics
import time

from harness import Deployment, Fleet, Trace

from ..case import Stage, Wrong, timed_case, verdict
from ..steering import LIMIT_W, batteries, limit

OLD, NEW = range(15, 20), range(100, 105)


def near_its_limit(stage: Stage) -> tuple[Deployment, Fleet]:
    cluster, fleet = stage.started([21], appliances=batteries(15, 900))
    fleet.appliances.update(zip([*OLD, *NEW], batteries(10, 900), strict=True))
    limit(cluster, fleet)
    fleet.switch_on(OLD)  # They get short tickets.
    fleet.collect(15)
    return cluster, fleet


@timed_case
def replaced_devices_curtail_feeder(stage: Stage) -> Wrong | None:
    cluster, fleet = near_its_limit(stage)
    revoked, enrolled = [f"{it},,,revoke" for it in OLD], [f"{it},0,0,enrol" for it in NEW]
    for rows in [revoked, enrolled] if stage.control else [revoked + enrolled]:
        cluster.enrol_rows(rows)
        time.sleep(4)
        fleet.switch_off(OLD)
    fleet.switch_on(NEW)
    time.sleep(20)
    share = statistics.median(Trace(fleet.load_w, 5).values) / LIMIT_W
    return verdict(share > 0.88, f"20 s after the replacement, a feeder that wants 90% of its limit draws {share:.0%}")
