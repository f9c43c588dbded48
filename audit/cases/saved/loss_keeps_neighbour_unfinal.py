"""One feeder's two gateways get new disks. Another feeder of the region has a copy elsewhere, and loses nothing.

Its windows of that time must become final. Control: the two feeders are in different regions.
"""

from harness import wait_for, within
from harness.procedures import first_minute, power_cut
from harness.readings import pair, span, windows

from ..case import Stage, Wrong, case, need, verdict


@case
def loss_keeps_neighbour_unfinal(stage: Stage) -> Wrong | None:
    minute = first_minute()
    cluster, fleet = stage.started([2, 2], regions=1 + stage.control, drill=True, minute=minute)
    start, end = span(fleet.collect(15))
    struck = pair(cluster, 0)
    need(set(struck) != set(pair(cluster, 1)), "both feeders have the same gateways")
    cluster.stop()
    for name in struck:
        cluster.wipe(name)
    cluster.start()
    fleet.collect(50)
    power_cut(cluster, fleet, minute + 35)

    def marks(mark: str) -> list[bool]:
        return [it[mark] for it in windows(cluster, start, end) if it["id"] == 1]

    wait_for("the windows", lambda: marks("final"))
    is_final = within(10, lambda: marks("final") and all(marks("final")))
    need([it["feeders"] for it in cluster.status()["losses"]] == [[0]], "the loss is not of feeder 0 alone")
    final, stale = marks("final"), marks("stale")
    return verdict(
        is_final,
        f"after 35 minutes, {sum(final)} of the sound feeder's {len(final)} windows are final, and {sum(stale)} stale",
    )
