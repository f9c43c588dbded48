"""Three devices are moved after a backup. Their last acks were lost. They stay offline until all nodes restart.

No reading may count twice. The control restarts nothing after the restore.
"""

import time
from collections import Counter

from harness import wait_for
from harness.procedures import back_up, restore_on_new_disks, stop_all
from harness.tools import export

from ..case import Stage, Wrong, case, need, verdict

MOVED = [0, 1, 2]


@case
def restart_forgets_undone_move(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([6, 6], sites={"gateway": (0, 1)})
    time.sleep(1)
    backup, start, sound = back_up(cluster), min(fleet.saved[0]), fleet.delay_s
    cluster.enrol(MOVED, 1, 0, "move")
    time.sleep(6)
    fleet.collect(5)
    fleet.muted = cluster.gateway_ports()
    time.sleep(1)
    stop_all(cluster)
    fleet.muted, fleet.delay_s = set(), lambda device, port: None if device in MOVED else 0
    restore_on_new_disks(cluster, backup)
    time.sleep(15)
    if not stage.control:
        stop_all(cluster)
        cluster.start()
        cluster.wait_until_healthy()
    fleet.delay_s = sound
    wait_for("the backlog", lambda: all(len(fleet.devices[device].unacked) < 5 for device in MOVED))
    cluster.order("resume")
    fleet.collect(25)

    rows = export(cluster, "readings", start, max(fleet.saved[0]) - 3000, "--allow-missing")[2]
    need(rows, "the export is empty")
    counts = Counter((it["device"], it["window_start"]) for it in rows if it["late"] != "true")
    twice = sum(count > 1 for count in counts.values())
    return verdict(not twice, f"the export has {twice} readings twice")
