"""A device is moved after a backup. At the restore the gateways are late, so a relay names its former feeder.

It must learn of its feeder as soon as the roster is recovered, and not at its next turn to greet. In the control the
device is not moved.
"""

import time

from harness import wait_for, within
from harness.procedures import back_up, restore

from ..case import Stage, Wrong, timed_case, verdict


@timed_case
def backups_roster_misleads_moved_device(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([2, 2])
    backup, device, feeder = back_up(cluster), fleet.devices[0], int(not stage.control)
    if not stage.control:
        cluster.enrol_rows(["0,1,,move"])
    wait_for("the new seat", lambda: device.seat and device.seat.feeder == feeder)
    fleet.collect(10)
    restore(cluster, backup, cluster.named("gateway"))
    wait_for("a welcome by the backup's roster", lambda: device.feeder == 0)
    # The device calms down, and has yet to give its seat up for lack of acks.
    time.sleep(2.5)
    cluster.start_nodes(*cluster.named("gateway"))
    wait_for("the recovery", lambda: not cluster.status()["roster_recovery"])
    return verdict(within(5, lambda: device.feeder == feeder), f"the device takes feeder {device.feeder} for its own")
