"""A gateway stays down after a short power cut, and through one of 13 minutes.

After that one, the servers start before the devices. Once it returns, `one_copy` and `stale` must end within seconds.
In the control, servers and devices start together.
"""

import time

from harness.procedures import first_minute, power_cut, start_without
from harness.readings import page, pair

from ..case import Stage, Wrong, case, verdict


@case
def returned_gateway_waits_for_slow_sealing(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([8], minute=(minute := first_minute() - 2), drill=True)
    absent, acked = pair(cluster)[1], fleet.collect(25)
    power_cut(cluster, fleet, minute, absent=[absent])
    fleet.collect(75)
    cluster.stop()
    fleet.switch_off(range(8))
    cluster.set_wall_clocks(minute + 13)
    start_without(cluster, absent)
    time.sleep(0 if stage.control else 6)
    fleet.switch_on(range(8))
    fleet.collect(50)
    cluster.start_nodes(absent)
    fleet.collect(200)
    one_copy, cause = cluster.status()["one_copy"], page(cluster, 0, acked[0])["stale_cause"]
    return verdict(
        not one_copy and not cause, f"40 s after its return, one_copy is {one_copy} and a page's stale_cause is {cause}"
    )
