"""After a power cut of all, the wall clocks are an hour behind, and are then set right.

The other world looks the same: the clocks were right, and are then set an hour wrong. So cluster time may not jump, and
every window since the power cut must be marked `time_unsure`. In the control the clocks stay as they are.
"""

import time

from harness import wait_for
from harness.api import now_ms
from harness.procedures import power_cut

from ..case import Stage, Wrong, case, need, verdict


@case
def wrong_hour_stays_for_months(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([4], drill=True, minute=-120)
    power_cut(cluster, fleet, -60)
    fleet.collect(5)
    began = time.monotonic()
    start = wait_for("the time", lambda: now_ms(cluster))
    fleet.collect(10)
    cluster.set_wall_clocks(-60 if stage.control else 0)
    fleet.collect(25)
    end = now_ms(cluster)
    if end - start > 1000 * (time.monotonic() - began + 1):
        return Wrong("cluster time jumped with the wall clocks")
    marks = [window["time_unsure"] for window in cluster.pages("/v1/regions/windows?", "windows", start, end - 1000)]
    need(marks, "there is no window")
    return verdict(set(marks) == {not stage.control}, f"{sum(marks)} of {len(marks)} windows are `time_unsure`")
