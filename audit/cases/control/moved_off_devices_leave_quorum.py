"""34 of a region's 40 running devices go off, so too few meters are left for any command. Their tickets end.

They are moved to the region's other feeder, and 40 devices that have never run are revoked. No command may come.
In the control, none is moved.
"""

import time

from harness import within

from ..case import Stage, Wrong, case, verdict
from ..steering import batteries
from .new_controller_lowers_quorum import begin_outage


@case
def moved_off_devices_leave_quorum(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([40, 40], appliances=batteries(40))
    begin_outage(cluster, fleet)
    if not stage.control:
        cluster.enrol_rows(f"{id},1,0,move" for id in range(6, 40))
        time.sleep(3)
    cluster.enrol_rows(f"{id},,,revoke" for id in range(40, 80))
    within(5, fleet.commanded)
    time.sleep(3)
    return verdict(not fleet.commanded(), f"{fleet.commanded()} devices get commands, by 6 of the 40 meters")
