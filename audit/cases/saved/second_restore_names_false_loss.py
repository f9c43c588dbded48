"""Two restores, each from a fresh backup.

One gateway has lost its disk at the first, and another at the second. Every feeder has two copies between them, so
nothing is lost, and `status` must name no loss. In the control, the first keeps its disk.
"""

import time

from harness.procedures import back_up, restore_on_new_disks, stop_all
from harness.readings import page

from ..case import Stage, Wrong, case, verdict


@case
def second_restore_names_false_loss(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([10] * 3)
    for number in (0, 1):
        time.sleep(1)
        backup = back_up(cluster)
        stop_all(cluster)
        if number or not stage.control:
            cluster.wipe(f"gateway:{number}", unasked=True)
        restore_on_new_disks(cluster, backup)
        cluster.order("resume")
        cluster.cli("status", "--wait", "60")
        fleet.collect(50)
    acked = {id: set(times) for id, times in fleet.saved.items()}
    lost = sum(len(it - {row["time"] for row in page(cluster, id, it)["readings"]}) for id, it in acked.items())
    named = [line for line in cluster.cli("status").splitlines() if "LOST" in line]
    return verdict(
        not lost and not named,
        f"{lost} of {sum(map(len, acked.values()))} acked readings are missing, and status says {named}",
    )
