"""Two feeders of 40 homes are at 75% of their default limits. 30 homes are moved from one to the other.

Both stay at 75% of their new limits, so no home may be curtailed. The control moves nothing.
"""

import threading

from harness import Appliance, Trace

from ..case import Stage, Wrong, timed_case, verdict


@timed_case
def moved_devices_curtail_old_feeder(stage: Stage) -> Wrong | None:
    homes = [Appliance(3_000) for _ in range(80)]
    cluster, fleet = stage.started([40, 40], appliances=homes)
    fleet.collect(30)
    if not stage.control:
        threading.Thread(target=cluster.enrol_rows, args=[[f"{it},1,,move" for it in range(10, 40)]]).start()
    load = Trace(lambda: sum(it.true_w for it in homes[:10]), 20)
    cut_s = load.seconds_with(lambda watts: watts < 28_500)
    return verdict(
        cut_s == 0,
        f"the 10 homes that stayed want 30000 W, and were cut for {cut_s:.1f} s, to {min(load.values):.0f} W",
    )
