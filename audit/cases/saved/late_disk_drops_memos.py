"""Both gateways run without their disks while a token is revoked, or a device enrolled. Then the power fails.

They come back with their disks before the coordinators are restored. In the controls, the disks are never unmounted.
"""

import time
from collections.abc import Iterator
from contextlib import contextmanager
from signal import SIGTERM

from harness import Deployment, Fleet
from harness.disks import Disk
from harness.procedures import back_up, restore

from ..case import Stage, Wrong, case, verdict
from ..tools.undone_seats import judge_export, run_first, takes_second


@case
def late_disk_revives_token(stage: Stage) -> Wrong | None:
    with undone(stage) as (cluster, fleet):
        token = cluster.cli("token", "--role", "admin", "--name", "dismissed").strip()
        cluster.order("revoke-token", token)
        fleet.collect(25)
    version = cluster.status()["map_version"]
    status = cluster.post("/v1/resume", {"Authorization": f"Bearer {token}", "If-Match": f'"{version}"'})
    return verdict(status != 200, f"the revoked token's resume got {status}")


@case
def late_disk_frees_undone_seat(stage: Stage) -> Wrong | None:
    with undone(stage) as (cluster, fleet):
        acked = run_first(cluster, fleet)
    cluster.order("resume")
    if not takes_second(cluster):
        return None
    fleet.collect(25)
    return judge_export(cluster, acked)


def restart_without(disks: list[Disk], cluster: Deployment, fleet: Fleet) -> None:
    gateways = cluster.named("gateway")
    cluster.end_nodes(SIGTERM, *gateways)
    for disk in disks:
        disk.unmount()
    cluster.start_nodes(*gateways)
    fleet.collect(25)


@contextmanager
def undone(stage: Stage) -> Iterator[tuple[Deployment, Fleet]]:
    """A restore undoes what happens within."""
    cluster = Deployment.init(stage.binary, stage.folder, [4], sites={"gateway": (0, 1)})
    gateways = cluster.named("gateway")
    disks = [] if stage.control else [Disk(cluster, name) for name in gateways]
    fleet = stage.start(cluster, 4)
    log = back_up(cluster)
    restart_without(disks, cluster, fleet)
    yield cluster, fleet
    cluster.stop()
    for disk in disks:
        disk.mount()
    cluster.start_nodes(*gateways)
    time.sleep(4)
    restore(cluster, log)
    fleet.collect(25)
