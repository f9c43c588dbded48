"""Devices 100 and 200 are enrolled in a new region after a backup, and 200 is sent first after the restore.

The operator forces a file only if its refusal says nothing of the restore. No export may give one device's readings to
the other. In the control, the new feeder is in the old region.
"""

from harness import Appliance
from harness.procedures import back_up, restore
from harness.readings import span
from harness.tools import attempt, export

from ..case import Stage, Wrong, case, need, verdict

DRAWS_W = {100: 1_000, 200: 9_000}


@case
def new_region_waives_undone_seats(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([2], drill=True)
    log = back_up(cluster)
    files = {device: [f"{device},1,{0 if stage.control else 1},enrol"] for device in DRAWS_W}
    for device, watts in DRAWS_W.items():
        cluster.enrol_rows(files[device])
        fleet.appliances[device] = Appliance(watts, 0, 0)
    fleet.switch_on(DRAWS_W)
    fleet.collect(15)
    acked = fleet.collect(25)
    fleet.switch_off(DRAWS_W)
    restore(cluster, log)
    fleet.collect(25)
    code, said = attempt(cluster, "enrol", cluster.enrolment(files[200]), seconds=60)
    if code != 0 and "restore" in said:
        return verdict(True, said)
    if code != 0 and attempt(cluster, "enrol", cluster.enrolment(files[200]), "--force", seconds=60).code != 0:
        return verdict(True, "the forced enrolment was refused")
    cluster.order("resume")
    fleet.collect(25)
    code, _, rows = export(cluster, "readings", *span(acked), "--allow-missing")
    need(code == 0, "the export failed")
    ours = [(int(it["device"]), int(it["power_w"])) for it in rows if int(it["device"]) in DRAWS_W]
    wrong = sum(abs(watts - DRAWS_W[device]) > 500 for device, watts in ours)
    return verdict(not wrong, f"no refusal told of the restore, and {wrong} of {len(ours)} rows have the other's power")
