"""Under 0.5.0, one device's saved stop reads as all ones, and a region is armed three times. The device is replaced.

After the upgrade the fleet is stopped, and a backup from before the armings is restored. `resume` must lift the stop.
It needs release 0.5.0 in $NORDLICHT_0_5. In the control the device is sound.
"""

import json
import os
import time
from pathlib import Path

from harness import wait_for, within
from harness.procedures import back_up, edit, restore, stop_all

from ..case import Stage, Wrong, case_by_name, need, verdict
from ..steering import batteries


@case_by_name(cores=2)
def old_stamp_outlasts_restore(stage: Stage) -> Wrong | None:
    need("NORDLICHT_0_5" in os.environ, "NORDLICHT_0_5 names no binary")
    cluster, fleet = Stage(Path(os.environ["NORDLICHT_0_5"]), stage.folder).started([10], appliances=batteries(9))
    backup = back_up(cluster)
    stop = {"stop": f"{0 if stage.control else 2**64 - 1} 0 0"}
    fleet.flash[9] = json.loads(cluster.cli("device-keys", "9")) | stop
    fleet.switch_on([9])
    time.sleep(8)
    for _ in range(3):
        cluster.order("arm", "all")
    fleet.switch_off([9])

    stop_all(cluster)
    cluster.binary = stage.binary
    edit(cluster, lambda text: text)
    cluster.start()
    fleet.wait_until_steady()
    cluster.order("emergency-stop")
    wait_for("the stop", lambda: all(it.stopped for it in fleet.devices.values()))
    restore(cluster, backup)
    fleet.collect(50)
    for _ in range(6):
        cluster.order("resume")
        cluster.order("arm", "all")
        if within(8, lambda: fleet.commanded() == 9):
            break
    return verdict(
        fleet.commanded() == 9,
        f"after `resume`, {fleet.commanded()} of 9 sound devices obey; their stamp is {fleet.devices[0].stopped}",
    )
