"""In a power cut, one bit flips in each log, each time in another second, and the running indexes are ruined.

The logs mend each other, so no loss may name the readings, not even a possible one. The control keeps the indexes.
"""

from harness.readings import lacking

from ..case import Stage, Wrong, case, need, verdict


@case
def damaged_logs_name_false_loss(stage: Stage) -> Wrong | None:
    return play(stage, 1)


@case
def wide_damage_names_false_loss(stage: Stage) -> Wrong | None:
    """The same with a bit in each of four bytes."""
    return play(stage, 4)


def play(stage: Stage, width: int) -> Wrong | None:
    cluster, fleet = stage.started([2])
    acked = fleet.collect(75)[0]
    cluster.stop()
    logs = [sorted(cluster.home(name).glob("data/readings-*.seg")) for name in cluster.named("gateway")]
    for number, (*_, segment) in enumerate(filter(None, logs)):
        content = bytearray(segment.read_bytes())
        for step in range(width):
            content[len(content) * (number + 1) // 4 + 5 * step] ^= 1
        segment.write_bytes(content)
        if not stage.control:
            segment.with_name("readings.running").write_bytes(b"")
    cluster.start()
    fleet.collect(75)
    losses = cluster.wait_until_healthy()["losses"]
    need(not lacking(cluster, {0: acked})[0], "readings are really missing")
    named = {at for at in acked for it in losses for start, end in it["ranges"] if start <= at < end}
    return verdict(not named, f"all {len(acked)} acked readings are there, and a loss names {len(named)} of them")
