"""`status` must not call a site's loss harmless if no reading could be saved after it.

Three sites have a gateway each, and the disk of the second fills up. In the control no disk is full.
"""

from harness import Deployment, Json, soon, wait_for
from harness.disks import Disk

from ..case import Stage, Wrong, case, verdict

FULL = "gateway:1"


@case
def full_disk_counts_as_survivor(stage: Stage) -> Wrong | None:
    cluster = Deployment.init(stage.binary, stage.folder, [6, 6, 6], 1)
    disk = Disk(cluster, FULL)
    fleet = stage.start(cluster, 18)

    def harmless() -> list[str]:
        losses: list[Json] = cluster.status()["site_losses"]
        return [it["site"] for it in losses if all(it.values())]

    wait_for("a cluster that can spare each site", lambda: len(harmless()) == 3)
    if stage.control:
        return None
    disk.fill()
    wait_for("the failover", lambda: all(1 not in (it["owner"], it["copy"]) for it in placements(cluster)))
    fleet.collect(25)
    wait_for("two copies", lambda: not cluster.status()["one_copy"])
    is_right = soon(lambda: harmless() == ["site-1"])
    return verdict(is_right, f"beside a full disk in site-1, status calls the loss of these harmless: {harmless()}")


def placements(cluster: Deployment) -> list[Json]:
    return list(cluster.get("/v1/placement")["feeders"])
