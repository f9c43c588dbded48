"""A restore while two of three coordinators have been upgraded from 0.5.1 must not give readings to another device.

After the backup a device is enrolled and runs. After the restore another is enrolled, without force, and never runs.
The restore is repeated until a coordinator of 0.6 leads. In the control no coordinator has been upgraded yet.
"""

import time

from harness import wait_for
from harness.procedures import back_up, put_back
from harness.readings import span
from harness.tools import attempt, export

from ..case import Stage, Wrong, case_by_name, need, verdict
from ..restores.steps import remarks
from .steps import begin_upgrade, start_mixed, started_on_old_release, upgrade

RAN, NEVER_RAN = 100, 200


@case_by_name(cores=2)
def restore_in_roll_gives_seat_away(stage: Stage) -> Wrong | None:
    cluster, fleet = started_on_old_release(stage, [4, 4])
    backup = back_up(cluster)
    cluster.enrol_rows([f"{RAN},0,0,enrol"])
    fleet.switch_on([RAN])
    fleet.collect(5)
    acked = fleet.collect(70)
    fleet.switch_off([RAN])
    begin_upgrade(stage, cluster)
    upgraded = [] if stage.control else ["coordinator:0", "coordinator:1"]
    upgrade(cluster, *upgraded)
    for _ in range(8):
        cluster.stop()
        time.sleep(3)
        put_back(cluster, backup)
        start_mixed(cluster, upgraded)
        wait_for("the restore", lambda: cluster.status()["restored_to"])
        [leader] = wait_for("a leader", lambda: [it["id"] for it in cluster.status()["nodes"] if it["leader"]])
        if is_staged := stage.control or f"coordinator:{leader}" in upgraded:
            break
    need(is_staged, "the old coordinator leads each time")
    fleet.collect(10)
    time.sleep(3)
    said = remarks(cluster)
    code, _ = attempt(cluster, "enrol", cluster.enrolment([f"{NEVER_RAN},0,0,enrol"]), seconds=60)
    cluster.order("resume")
    time.sleep(5)
    rows = export(cluster, "readings", *span(acked), "--allow-missing")[2]
    need(rows, "the export is empty")
    wrong = sum(int(row["device"]) == NEVER_RAN for row in rows)
    evidence = f"the unforced enrolment exits {code}, and the device that never ran gets {wrong} readings; {said}"
    return verdict(not wrong and "ENROLMENTS" in said, evidence)
