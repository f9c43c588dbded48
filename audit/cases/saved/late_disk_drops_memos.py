"""A token is revoked while both gateways wait for their disks. The disks come, and the coordinators are restored.

The token must stay revoked. In the control, the disks are never unmounted.
"""

from harness.disks import Disk
from harness.procedures import back_up, restore

from ..case import Stage, Wrong, case, verdict
from .displaced_pair_hides_readings import acks_without, deployed


@case
def late_disk_revives_token(stage: Stage) -> Wrong | None:
    cluster = deployed(stage)
    disks = [] if stage.control else [Disk(cluster, name) for name in cluster.named("gateway")]
    fleet = stage.start(cluster, 8)
    log = back_up(cluster)
    if wrong := acks_without(disks, cluster, fleet):
        return wrong
    token = cluster.cli("token", "--role", "admin", "--name", "dismissed").strip()
    cluster.order("revoke-token", token)
    for disk in disks:
        disk.mount()
    fleet.collect(75)
    restore(cluster, log)
    fleet.collect(25)
    version = cluster.status()["map_version"]
    status = cluster.post("/v1/resume", {"Authorization": f"Bearer {token}", "If-Match": f'"{version}"'})
    return verdict(status != 200, f"the revoked token's resume got {status}")
