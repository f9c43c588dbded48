"""Ten devices are moved after a backup. Their last acks are lost as the servers go down, and the cluster is restored.

No reading may be counted twice. The control moves no device.
"""

import time
from collections import Counter

from harness import Deployment, wait_for
from harness.procedures import back_up, restore_on_new_disks, stop_all
from harness.readings import pair
from harness.tools import export

from ..case import Stage, Wrong, case, need, verdict


@case
def undone_move_doubles_readings(stage: Stage) -> Wrong | None:
    return play(stage, staggered=False)


@case
def late_pair_doubles_undone_move(stage: Stage) -> Wrong | None:
    """The new feeder's gateways start only after they have counted as down."""
    return play(stage, staggered=True)


@case
def many_undone_moves_double_readings(stage: Stage) -> Wrong | None:
    """Many further devices are moved, which are off. The others must lose no reading."""
    return play(stage, staggered=False, further=16_384)


@case
def many_undone_moves_refuse_backlogs(stage: Stage) -> Wrong | None:
    """The same, with a device that stays but is offline from before the moves. In the control it is online."""
    return play(stage, staggered=False, further=16_384, offline=not stage.control)


def play(stage: Stage, staggered: bool, further: int = 0, offline: bool = False) -> Wrong | None:
    moved = [] if stage.control else list(range(10))
    sites = {"gateway": (0, 1, 2, 0, 1) if staggered else (0, 1, 2)}
    cluster = Deployment.init(stage.binary, stage.folder, [20, 20 + further], sites=sites)
    fleet = stage.start(cluster, 40)
    time.sleep(1)
    backup, start = back_up(cluster), min(fleet.saved[0])
    sound = fleet.delay_s
    if offline:
        fleet.delay_s = lambda device, port: None if device == 10 else 0
    if moved:
        cluster.enrol(moved, 1, 0, "move")
    if further:
        time.sleep(3)
        cluster.enrol(list(range(40, 40 + further)), 0, 0, "move")
    time.sleep(6)
    if not offline:
        fleet.collect(5)
    late = list(pair(cluster, 1)) if staggered else []
    fleet.muted = cluster.gateway_ports()
    fleet.delay_s = lambda device, port: None if further and device == 10 else 0
    time.sleep(1)
    stop_all(cluster)
    with fleet.lock:
        backlog = {id: {it.time_ms for it in fleet.devices[id].unacked.values()} for id in range(40)}
    fleet.muted, fleet.delay_s = set(), sound
    restore_on_new_disks(cluster, backup, late)
    if late:
        wait_for("the pair to count as down", lambda: "waits for gateway" in cluster.cli("status"))
        cluster.start_nodes(*late)
    fleet.collect(10)
    cluster.order("resume")
    fleet.collect(50)
    end = max(fleet.saved[0]) - 3000

    rows = export(cluster, "readings", start, end, "--allow-missing")[2]
    need(rows, "the export is empty")
    counts = Counter((it["device"], it["window_start"]) for it in rows if it["late"] != "true")
    twice = [key for key, count in counts.items() if count > 1]
    regions = cluster.pages("/v1/regions/windows?step=200ms&", "windows", start, end)
    over = [it for it in regions if it["revision"] > 40]
    dropped = sum(len(times - set(fleet.saved[id])) for id, times in backlog.items())
    return verdict(
        not twice and not over and not dropped,
        f"{dropped} readings of the backlogs are not acked; "
        f"the export has {len(twice)} readings twice; {len(over)} windows of the region's 40 devices count up to "
        f"{max(it['revision'] for it in regions)} readings, and {sum(it['stale'] for it in over)} of those are stale",
    )
