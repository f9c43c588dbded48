"""The cases in which a drain, a failover or sealing moves the copies of readings, on a real cluster."""

import time
from pathlib import Path
from signal import SIGKILL

from device import Battery
from testbed import wait_for

from .case import named
from .harness import SITES, Cluster, Fleet, started

HOUR_US = 3_600_000_000
TWIN_W = 7777


def lose_first_site(cluster: Cluster, fleet: Fleet, acked: list[int], *returning: str) -> str | None:
    lost = ("gateway:0", "gateway:2")
    cluster.end_nodes(SIGKILL, *lost)
    for name in lost:
        cluster.wipe(name)
    cluster.start_nodes(*lost, *returning)
    fleet.collect(50)
    count = len(cluster.missing(acked))
    return f"the loss of one site cost {count} of {len(acked)} readings that were acked in two" if count else None


def restart_an_hour_on(cluster: Cluster, fleet: Fleet) -> None:
    """The devices stay off. Once one is heard, all that was saved is due to be sealed."""
    fleet.offline.update(device.id for device in fleet.links.values())
    cluster.stop()
    for name in cluster.nodes:
        cluster.set_faults(name, wall_step_us=HOUR_US)
    cluster.start()


def wait_for_sealing(cluster: Cluster) -> None:
    def holders() -> set[Path]:
        return {file.parent for file in cluster.dir.glob("nodes/gateway-*/data/*.sealed")}

    wait_for("sealed files", lambda: len(holders()) >= 2)
    time.sleep(10)


def full_disk_trims_only_copy_in_its_site(binary: Path, folder: Path) -> str | None:
    """A gateway that is alone in its site stays full for over `repair_after_s`. Then the other site is lost."""
    cluster, fleet = started(binary, folder, [2], drill=True, sites=SITES | {"gateway": [0, 1, 0]})
    acked = fleet.collect(20)[0]
    cluster.head = "repair_after_s = 5\n" + cluster.head
    cluster.init()
    restart_an_hour_on(cluster, fleet)
    time.sleep(5)
    cluster.set_faults("gateway:1", wall_step_us=HOUR_US, disk_full=True)
    time.sleep(3)
    fleet = Fleet(cluster, {0: Battery(), 1: Battery()}, boot=2)
    wait_for_sealing(cluster)
    cluster.end_nodes(SIGKILL, "gateway:1")
    cluster.set_faults("gateway:1", wall_step_us=HOUR_US)
    return lose_first_site(cluster, fleet, acked, "gateway:1")


class Twin(Battery):
    def power_w(self, order: int) -> int:
        return TWIN_W


def unacked_rival_still_replaces_acked_reading(binary: Path, folder: Path) -> str | None:
    """An owner dies with unacked readings, and its successor acks a twin's. It returns, and the successor is wiped."""
    cluster, first = started(binary, folder, [1], drill=True)
    ports = {name: int(cluster.nodes[name]["public"].split(":")[1]) for name in cluster.named("gateway")}
    twin = Fleet(cluster, {0: Twin()}, boot=1000, barred=ports.values())
    first.collect(20)
    owner = f"gateway:{cluster.get('/v1/placement')['feeders'][0]['owner']}"
    first.barred = {port for name, port in ports.items() if name != owner}
    cluster.cut([owner], set(ports) - {owner})
    time.sleep(1.3)
    cluster.end_nodes(SIGKILL, owner)
    first.offline.add(0)
    time.sleep(3)
    with twin.lock:
        (device,) = twin.links.values()
        for window in [it for it in device.unacked if it <= max(first.saved[0]) // 200 + 1]:
            del device.unacked[window]
        twin.barred.clear()
    twin.collect(50)
    successor = f"gateway:{cluster.get('/v1/placement')['feeders'][0]['owner']}"
    cluster.set_faults(owner)
    cluster.start_nodes(owner)
    time.sleep(7)
    cluster.end_nodes(SIGKILL, successor)
    cluster.wipe(successor)
    cluster.start_nodes(successor)
    twin.collect(60)
    acked = {it // 200 for it in twin.saved[0]}
    path = f"/v1/devices/0/readings?from={min(acked) * 200}&to={max(acked) * 200}"
    readings = wait_for("a page", lambda: cluster.get(path))["readings"]
    count = sum(it["time"] // 200 in acked and it["power_w"] != TWIN_W for it in readings)
    return f"{count} acked readings have given way to ones that were never acked" if count else None


CASES = [
    named(unacked_rival_still_replaces_acked_reading),
    named(full_disk_trims_only_copy_in_its_site),
]
