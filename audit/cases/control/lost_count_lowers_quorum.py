"""34 of a region's 40 devices go off, so too few meters are left for any command. Their tickets end.

All relays then restart, and so do all controllers, without their disks. No command may come.
In the control, none restarts.
"""

from ..case import Stage, Wrong, case
from .new_controller_lowers_quorum import restart_in_an_outage


@case
def lost_count_lowers_quorum(stage: Stage) -> Wrong | None:
    return restart_in_an_outage(stage, lambda controllers, relays: [(controllers + relays, controllers)])
