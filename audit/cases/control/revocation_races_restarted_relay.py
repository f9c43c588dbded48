"""34 of a region's 40 running devices go off, so too few meters are left for any command. Their tickets end.

One relay restarts. Devices that have never run are then revoked, 40 at a time. No command may come.
In the control, no relay restarts.
"""

import time

from harness import within

from ..case import Stage, Wrong, case, need
from ..steering import batteries
from .new_controller_lowers_quorum import begin_outage, restart

ROUNDS = 16


@case
def revocation_races_restarted_relay(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([40 + 40 * ROUNDS], appliances=batteries(40))
    begin_outage(cluster, fleet)
    restart(cluster, [] if stage.control else ["relay:0"], [])
    time.sleep(4)
    need(not fleet.commanded(), "the restart alone has brought commands")
    for round in range(1, ROUNDS + 1):
        cluster.enrol_rows(f"{40 * round + id},,,revoke" for id in range(40))
        if within(1.2, fleet.commanded):
            return Wrong(f"after revocation {round}, 6 of 40 meters have brought a command")
    return None
