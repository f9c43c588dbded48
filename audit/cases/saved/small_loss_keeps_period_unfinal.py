"""In a long power cut, the same early block is damaged in both logs.

The later windows of that period have all their readings, and must become final. The control damages nothing.
"""

from harness import wait_for, within
from harness.disks import damage_blocks
from harness.procedures import first_minute, power_cut
from harness.readings import final_count, span, windows

from ..case import Stage, Wrong, case, need, verdict


@case
def small_loss_keeps_period_unfinal(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([2], drill=True, minute=(minute := first_minute()))
    fleet.collect(50)
    start, end = span(fleet.collect(15))
    cluster.stop()
    if not stage.control:
        damage_blocks(cluster, 0.25)
    power_cut(cluster, fleet, minute + 25)
    lost_ms = 0
    if not stage.control:
        ranges = [it for loss in wait_for("the loss", lambda: cluster.status()["losses"]) for it in loss["ranges"]]
        need(all(until <= start for _, until in ranges), f"the loss names the later windows too: {ranges}")
        lost_ms = sum(until - since for since, until in ranges)
    is_final = within(45, lambda: final_count(cluster, start, end))
    found = windows(cluster, start, end)
    final, stale = (sum(it[mark] for it in found) for mark in ("final", "stale"))
    return verdict(
        is_final, f"{lost_ms} ms are lost; of {len(found)} later windows, {final} are final and {stale} are stale"
    )


@case
def lost_log_keeps_period_unfinal(stage: Stage) -> Wrong | None:
    """The same after every gateway's disk was replaced early in the period."""
    cluster, fleet = stage.started([2], drill=True, minute=(minute := first_minute()))
    fleet.collect(15)
    cluster.stop()
    for name in () if stage.control else cluster.named("gateway"):
        cluster.wipe(name)
    cluster.start()
    fleet.collect(75)
    start, end = span(fleet.collect(15))
    power_cut(cluster, fleet, minute + 25)
    is_final = within(30, lambda: final_count(cluster, start, end))
    found = windows(cluster, start, end)
    need(not any(it["stale"] for it in found), "the loss names the later windows too")
    return verdict(is_final, f"of {len(found)} windows after the loss, {sum(it['final'] for it in found)} are final")
