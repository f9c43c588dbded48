"""Feeders must leave a gateway whose disk is full or hangs, also if the gateway has yet to save the newest roster.

A new gateway is started, its disk fails, and it is admitted with `node add`. In the control the disk fails only after
the admission.
"""

import time
from collections.abc import Callable

from harness import soon, within
from harness.disks import Disk
from harness.procedures import describe, new_node

from ..case import Stage, Wrong, case, verdict

NEW = "gateway:3"


def admit_with_failed_disk(stage: Stage, fail: Callable[[Disk], None]) -> Wrong | None:
    cluster, fleet = stage.started([2] * 8)
    describe(cluster, new_node(NEW, 0, "127.0.1.100"))
    disk = Disk(cluster, NEW)
    disk.allow_hanging()
    cluster.start_nodes(NEW)
    time.sleep(3)
    if not stage.control:
        fail(disk)
    cluster.order("node", "add", NEW)
    time.sleep(5)
    fail(disk)
    time.sleep(20)

    def pairs() -> list[tuple[int, int]]:
        return [(it["owner"], it["copy"]) for it in cluster.get("/v1/placement")["feeders"]]

    def is_left_out() -> bool:
        return all(3 not in pair for pair in pairs()) and fleet.acked_within(2) == len(fleet.devices)

    has_recovered = within(30, is_left_out)
    is_named = soon(lambda: any(NEW in it and "disk" in it for it in cluster.status()["cannot_spare"]))
    said = cluster.status()["cannot_spare"]
    evidence = f"{fleet.acked_within(2)} of 16 devices are acked; the pairs are {pairs()}; status says {said}"
    return verdict(has_recovered and is_named, evidence)


@case
def full_disk_keeps_feeders(stage: Stage) -> Wrong | None:
    return admit_with_failed_disk(stage, Disk.fill)


@case
def hung_disk_keeps_feeders(stage: Stage) -> Wrong | None:
    return admit_with_failed_disk(stage, Disk.hang)
