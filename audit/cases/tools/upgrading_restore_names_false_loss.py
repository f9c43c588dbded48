"""Under 0.5.0, two gateways' disks are replaced after a backup, one at a time. This release then restores that backup.

No reading is gone, so no loss may be named. It needs release 0.5.0 in $NORDLICHT_0_5. The control runs this release
from the start.
"""

import os
import time
from pathlib import Path
from signal import SIGTERM

from harness import wait_for, within
from harness.procedures import back_up, edit, first_minute, power_cut, restore
from harness.readings import final_count, lacking, span, total

from ..case import Stage, Wrong, case_by_name, need, verdict


@case_by_name(cores=2)
def upgrading_restore_names_false_loss(stage: Stage) -> Wrong | None:
    need("NORDLICHT_0_5" in os.environ, "NORDLICHT_0_5 names no binary")
    first, minute = stage.binary if stage.control else Path(os.environ["NORDLICHT_0_5"]), first_minute()
    cluster, fleet = Stage(first, stage.folder).started([2, 2, 2], drill=True, minute=minute)
    time.sleep(6)
    log = back_up(cluster)
    for name in ("gateway:0", "gateway:1"):
        cluster.end_nodes(SIGTERM, name)
        cluster.wipe(name)
        cluster.start_nodes(name)
        cluster.cli("status", "--wait", "60")
    acked = fleet.collect(15)
    power_cut(cluster, fleet, minute + 22)
    wait_for("final windows", lambda: final_count(cluster, *span(acked)))
    time.sleep(5)

    cluster.binary = stage.binary
    edit(cluster, lambda text: text)
    restore(cluster, log)
    fleet.collect(25)
    cluster.order("resume")
    within(15, lambda: not cluster.status()["losses"])
    losses = [(it["feeders"], (it["until"] - it["from"]) // 1000) for it in cluster.status()["losses"]]
    return verdict(
        not losses,
        f"status names these feeders and seconds as lost: {losses}; "
        f"pages lack {lacking(cluster, acked)[0]} of {total(acked)} acked readings",
    )
