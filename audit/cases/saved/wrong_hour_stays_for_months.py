"""After a power cut of all, the wall clocks are an hour behind, and are then set right.

Cluster time must make up that hour at a pace that takes a day at most. In the control they are right at once.
"""

import time

from harness import wait_for
from harness.api import now_ms
from harness.procedures import power_cut

from ..case import Stage, Wrong, case, verdict

WATCH_S = 30


@case
def wrong_hour_stays_for_months(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([4], drill=True, minute=-120)
    power_cut(cluster, fleet, 0 if stage.control else -60)
    cluster.set_wall_clocks(0)

    def behind_s() -> float:
        return min(-wait_for("the time", lambda: now_ms(cluster)) / 1000 + time.time() for _ in range(5))

    before = behind_s()
    time.sleep(WATCH_S)
    after = behind_s()
    return verdict(
        after < 1 or before - after > before * WATCH_S / 86_400,
        f"cluster time was {before:.2f} s behind the right wall clocks, and {WATCH_S} s later {after:.2f} s",
    )
