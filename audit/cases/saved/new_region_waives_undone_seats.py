"""Devices 100 and 200 are enrolled in a new region after a backup, and 200 is sent first after the restore.

The export must be whole, and give neither device's readings to the other. In the control, the new feeder is in
the old region.
"""

from harness import Appliance
from harness.procedures import back_up, restore
from harness.readings import span
from harness.tools import export

from ..case import Stage, Wrong, case, verdict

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
    cluster.enrol_rows(files[200])
    cluster.order("resume")
    fleet.collect(25)
    code, _, rows = export(cluster, "readings", *span(acked))
    ours = [(int(it["device"]), int(it["power_w"])) for it in rows if int(it["device"]) in DRAWS_W]
    wrong = sum(abs(watts - DRAWS_W[device]) > 500 for device, watts in ours)
    return verdict(ours and not wrong, f"exit code {code}, and {wrong} of {len(ours)} rows have the other's power")
