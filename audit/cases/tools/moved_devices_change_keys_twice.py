"""Half of the devices are off during step 2 of `rotate devices`, and the others are then moved to another feeder.

`status` must not say that more devices have changed their keys than have. The control moves none.
"""

import time

from harness import wait_for
from harness.procedures import roll

from ..case import Stage, Wrong, case, verdict


@case
def moved_devices_change_keys_twice(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([5, 5])
    cluster.cli("rotate", "devices")
    roll(cluster, "gateway", "relay")
    fleet.switch_off(range(5, 10))
    cluster.cli("rotate", "devices")
    roll(cluster, "relay")

    def changed() -> int:
        return int(cluster.status()["key_change"]["devices_changed"])

    wait_for("the running devices' change", lambda: changed() == 5)
    if not stage.control:
        cluster.enrol(list(range(5)), 1, 0, "move")
    time.sleep(10)
    fleet.collect(10)
    truly = sum(bytes.fromhex(keys["key_list"])[1] for keys in fleet.flash.values())
    [said] = [line for line in cluster.cli("status").splitlines() if "have changed" in line]
    return verdict(changed() <= truly, f"{truly} of 10 devices have changed; `status` says: {said}")
