"""A power cut wipes a whole block out of each of a feeder's two logs, and ruins both running indexes.

Nothing on the disks says whether the two holes held the same block. If they did, acked readings are gone, and if not,
the logs mend each other. So both worlds must name a `possible` loss, and mark the pages. The controls wipe nothing.
"""

from harness.disks import blocks_of
from harness.readings import lacking, page

from ..case import Stage, Wrong, case, need, verdict


@case
def one_block_lost_from_both_logs_is_marked(stage: Stage) -> Wrong | None:
    return play(stage, (0.3, 0.3))


@case
def two_blocks_lost_from_one_log_each_are_marked(stage: Stage) -> Wrong | None:
    return play(stage, (0.3, 0.6))


def play(stage: Stage, places: tuple[float, float]) -> Wrong | None:
    """Each place is a share of the way through the blocks that both logs have."""
    cluster, fleet = stage.started([2])
    acked = fleet.collect(75)
    cluster.stop()
    logs = [sorted(cluster.home(name).glob("data/readings-*.seg")) for name in cluster.named("gateway")]
    segments = [log[-1] for log in logs if log and blocks_of(log[-1].read_bytes())]
    need(len(segments) == 2, "the feeder has moved")
    shared = [block for block in blocks_of(segments[0].read_bytes()) if block in segments[1].read_bytes()]
    for segment, place in zip(segments, places, strict=True):
        block = shared[int(len(shared) * place)]
        if not stage.control:
            segment.write_bytes(segment.read_bytes().replace(block, b"\xa5" * len(block)))
        segment.with_name("readings.running").write_bytes(b"")
    cluster.start()
    fleet.collect(75)
    losses = cluster.wait_until_healthy()["losses"]
    gone, unmarked = lacking(cluster, acked)
    if stage.control:
        return verdict(not gone and not losses, f"{gone} readings are gone, and it names {losses}")
    need(bool(gone) == (places[0] == places[1]), f"{gone} readings are gone")
    causes = {page(cluster, device, times)["stale_cause"] for device, times in acked.items()}
    return verdict(
        not unmarked and causes == {"lost"} and all(it["possible"] for it in losses),
        f"{gone} readings are gone, {unmarked} of them unmarked; pages are marked {causes}; it names {losses}",
    )
