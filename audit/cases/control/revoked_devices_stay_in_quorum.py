"""40 of a region's 80 devices have run, and 30 of those are revoked. After a restart, `status` must say that the other
10 are too few, and they must get commands once an operator has lowered the quorum.

In the control, those 30 have never run, so no order is needed.
"""

import time
from signal import SIGKILL, SIGTERM

from harness import Appliance, within

from ..case import Stage, Wrong, case, verdict


@case
def revoked_devices_stay_in_quorum(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([80], appliances=[Appliance() for _ in range(10 if stage.control else 40)])
    # Under a limit tickets last for 9 s, and the restart ends the longer ones.
    cluster.order("feeder-limit", "0", "--watts", "500000")
    relays, controllers = cluster.named("relay"), cluster.named("controller")
    cluster.end_nodes(SIGKILL, *relays, *controllers)
    cluster.start_nodes(*relays, *controllers)
    time.sleep(6)
    fleet.wait_until_steady()
    cluster.enrol_rows(f"{id},,,revoke" for id in range(10, 40))
    fleet.switch_off(range(10, 40))
    time.sleep(14)
    cluster.end_nodes(SIGTERM, *controllers)
    cluster.start_nodes(*controllers)
    time.sleep(3)
    if not stage.control:
        is_said = within(8, lambda: "TOO FEW METERS" in cluster.cli("status"))
        if fleet.commanded() or not is_said:
            return Wrong(f"{fleet.commanded()} devices get commands before the order, and: {cluster.cli('status')}")
        cluster.order("quorum", "0", "--meters", "5")
    is_back = within(8, lambda: fleet.commanded() == 10)
    return verdict(is_back, f"{fleet.commanded()} of the 10 remaining devices get commands")
