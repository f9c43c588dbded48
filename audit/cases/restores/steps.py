"""Steps that the cases of restores share."""

import time
from signal import SIGTERM

from harness import Deployment, Fleet, within
from harness.disks import Disk
from harness.tools import attempt

from ..case import need

MARKS = ("NO DISK HAD THE LAST ROSTER", "ENROLMENTS MAY BE UNDONE")


def remarks(cluster: Deployment) -> str:
    """The lines of `status` below its table of nodes."""
    code, said = attempt(cluster, "status", seconds=60)
    return " ".join(said.rpartition("\ncoordinator:")[2].split("\n")[1:]) if code == 0 else said


def doubts_enrolments(cluster: Deployment) -> bool:
    said = remarks(cluster)
    return any(mark in said for mark in MARKS)


def is_revoked(cluster: Deployment, device: int) -> bool:
    return bool(cluster.get(f"/v1/devices/{device}")["state"] == "revoked")


def revoke(cluster: Deployment, fleet: Fleet, device: int) -> None:
    """The revocation is confirmed, and the device is then switched off."""
    reply = cluster.cli("enrol", str(cluster.enrolment([f"{device},,,revoke"])))
    need("1 revoked" in reply and "NOT YET" not in reply, reply)
    time.sleep(3)
    fleet.switch_off([device])


def are_acked(fleet: Fleet, seconds: float) -> bool:
    """Whether every running device gets a further ack in that time."""
    before = {id: len(fleet.saved[id]) for id in list(fleet.devices)}
    return within(seconds, lambda: all(len(fleet.saved[id]) > count for id, count in before.items()))


def move_gateways_to_disks(cluster: Deployment) -> list[Disk]:
    """Each gets a disk with a copy of its folder, which is mounted over the old folder."""
    disks = []
    for name in cluster.named("gateway"):
        cluster.end_nodes(SIGTERM, name)
        disks.append(Disk(cluster, name, leaves_copy=True))
        cluster.start_nodes(name)
        cluster.wait_until_healthy()
        cluster.cli("status", "--wait", "60")
    return disks
