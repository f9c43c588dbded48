"""The devices' keys are rotated while the devices are off.

Then all servers restart together. The devices must get back in. The control leaves out the rotation.
"""

import time

from harness import soon, within
from harness.procedures import roll, stop_all

from ..case import Stage, Wrong, case, verdict


@case
def rotated_fleet_never_returns(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([15, 15])
    fleet.switch_off(range(30))
    for roles in [] if stage.control else [("gateway", "relay"), ("relay",), ("gateway", "relay")]:
        print(cluster.cli("rotate", "devices"))
        roll(cluster, *roles)
    stop_all(cluster)
    time.sleep(2)
    cluster.start()
    fleet.switch_on(range(30))
    is_commanded = within(45, lambda: fleet.commanded() == 30)
    acked = fleet.acked_within(2)
    print(cluster.cli("status"))
    with cluster.open("/metrics") as reply:
        tentative = [
            it for it in reply.read().decode().splitlines() if it.startswith("nordlicht_cluster_time_tentative")
        ]
    return verdict(
        acked == 30 and is_commanded and soon(lambda: fleet.commanded() == 30),
        f"after up to 45 s, {acked} of 30 devices are acked and {fleet.commanded()} commanded; {tentative[:1]}",
    )
