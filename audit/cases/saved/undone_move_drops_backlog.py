"""Three devices are moved after a backup, and later lose their link for 12 s. Then the cluster is restored.

No gateway has their backlog, and it is under ten minutes old, so it must be saved. The control moves no device.
"""

import time

from harness import wait_for
from harness.procedures import back_up, restore_on_new_disks, stop_all
from harness.readings import lacking, total

from ..case import Stage, Wrong, case, need, verdict

OFFLINE = [0, 1, 2]


@case
def undone_move_drops_backlog(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([6, 6])
    time.sleep(1)
    backup, sound = back_up(cluster), fleet.delay_s
    if not stage.control:
        cluster.enrol(OFFLINE, 1, 0, "move")
    time.sleep(6)
    fleet.collect(5)

    def unacked(device: int) -> set[int]:
        with fleet.lock:
            return {it.time_ms for it in fleet.devices[device].unacked.values()}

    fleet.delay_s = lambda device, port: None if device in OFFLINE else 0
    time.sleep(12)
    stop_all(cluster)
    backlog = {device: unacked(device) for device in OFFLINE}
    need(all(backlog.values()), "a device has no backlog")
    fleet.delay_s = sound
    restore_on_new_disks(cluster, backup)
    wait_for("the verdicts", lambda: not any(backlog[device] & unacked(device) for device in OFFLINE))
    fleet.collect(10)
    refused = sum(len(backlog[device] - set(fleet.saved[device])) for device in OFFLINE)
    gone, _ = lacking(cluster, backlog)
    return verdict(not gone, f"of {total(backlog)} valid readings, {refused} were refused and {gone} are in no page")
