"""A setpoint holds a feeder of 20 batteries at its limit. All 20 are then revoked.

Until they stop following, no order may take them past the limit. The control revokes all but one.
"""

import threading

from harness import Trace, wait_for

from ..case import Stage, Wrong, timed_case, verdict
from ..steering import LIMIT_W, limit


@timed_case
def emptied_feeder_loses_limit(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([20, 40])
    limit(cluster, fleet)
    cluster.order("setpoint", "all", "--activation=-1", "--for-s", "600")
    fleet.collect(25)
    wait_for("the limit", lambda: 0.9 * LIMIT_W < fleet.load_w() <= LIMIT_W)
    threading.Thread(target=cluster.enrol_rows, args=[[f"{it},,,revoke" for it in range(stage.control, 20)]]).start()
    load = Trace(fleet.load_w, 12)
    over_s = load.seconds_with(lambda watts: watts > 1.05 * LIMIT_W)
    return verdict(
        over_s == 0, f"the feeder was over its limit for {over_s:.1f} s, at up to {max(load.values) / LIMIT_W:.0%}"
    )
