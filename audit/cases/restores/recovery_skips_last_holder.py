"""The recovery must wait if one gateway is away and another has lost its disk, with four gateways too.

A site with two gateways is down while a device is revoked, so only the other two save that, and the readings.
At the restore one of those has lost its disk, and the other starts 20 s after all other nodes.
In the control it is on time.
"""

import math
import time
from signal import SIGKILL

from harness import within
from harness.procedures import back_up, restore
from harness.readings import lacking, total

from ..case import Stage, Wrong, case, need, timed_case, verdict
from .steps import are_acked, doubts_enrolments, is_revoked, remarks, revoke

REVOKED, EMPTIED, LATE = 7, "gateway:2", "gateway:3"


def play(stage: Stage, emptied: list[str]) -> Wrong | None:
    cluster, fleet = stage.started([2] * 4, sites={"gateway": (0, 0, 1, 2)})
    backup = back_up(cluster)
    cluster.end_nodes(SIGKILL, "gateway:0", "gateway:1")
    fleet.collect(10)
    revoke(cluster, fleet, REVOKED)
    acked = fleet.collect(75)
    cluster.stop()
    for name in emptied:
        cluster.wipe(name)
    restore(cluster, backup, [] if stage.control else [LATE])
    if not stage.control:
        time.sleep(20)
        cluster.start_nodes(LATE)
    if within(20, lambda: "resume --force" in remarks(cluster)):
        cluster.order("resume", "--force")
    need(are_acked(fleet, 60), "no acks")
    within(30, lambda: not lacking(cluster, acked)[0])
    gone, holds = lacking(cluster, acked)[0], is_revoked(cluster, REVOKED)
    evidence = f"{gone} of {total(acked)} acked readings are in no page, and the revocation holds: {holds}"
    is_silent = bool(lacking(cluster, acked)[1]) or not (holds or doubts_enrolments(cluster))
    return verdict(not gone and holds, f"{evidence}; {remarks(cluster)}", math.inf if is_silent else 1)


@case
def recovery_skips_last_holder(stage: Stage) -> Wrong | None:
    return play(stage, [EMPTIED])


@timed_case
def late_gateways_readings_count_as_lost(stage: Stage) -> Wrong | None:
    """The aggregators have lost their disks too, so no memo knows of the revocation. What is lost must be named."""
    return play(stage, [EMPTIED, "aggregator:0", "aggregator:1"])
