"""Devices 100 and 200 are enrolled after a backup.

After the restore, their two files are sent again in the other order. No export may give one's readings to the other.
The control keeps the order.
"""

from harness import Appliance
from harness.procedures import back_up, restore
from harness.readings import span
from harness.tools import attempt, export

from ..case import Stage, Wrong, case, verdict

DRAWS_W = {100: 1_000, 200: 9_000}


@case
def restore_gives_readings_to_wrong_device(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([2], drill=True)
    log = back_up(cluster)
    for device, watts in DRAWS_W.items():
        cluster.enrol_rows([f"{device},0,0,enrol"])
        fleet.appliances[device] = Appliance(watts, 0, 0)
    fleet.switch_on(DRAWS_W)
    fleet.collect(15)
    acked = fleet.collect(50)
    fleet.switch_off(DRAWS_W)
    restore(cluster, log)
    fleet.collect(25)
    for device in sorted(DRAWS_W, reverse=not stage.control):
        if attempt(cluster, "enrol", cluster.enrolment([f"{device},0,0,enrol"]), seconds=60)[0] != 0:
            return verdict(False, "the enrolment was refused")
    cluster.order("resume")
    fleet.collect(25)
    code, _, rows = export(cluster, "readings", *span(acked))
    ours = [(int(it["device"]), int(it["power_w"])) for it in rows if int(it["device"]) in DRAWS_W]
    wrong = sum(abs(watts - DRAWS_W[device]) > 500 for device, watts in ours)
    return verdict(
        ours and not wrong,
        f"the export exits {code}, and {wrong} of its {len(ours)} rows of the two devices have the other's power",
    )
