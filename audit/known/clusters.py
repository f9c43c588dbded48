"""The cases that an operator's steps show, on a real cluster with Python devices."""

import os
import signal
import subprocess
import time
from collections import deque
from pathlib import Path

from device import Battery
from testbed import wait_for

from .case import NoVerdict, named
from .harness import Cluster, started


def pages_short_after_restore(binary: Path, folder: Path) -> str | None:
    """A device is moved after the backup, and the operator resumes without repeating that."""
    cluster, fleet = started(binary, folder, [4, 4])
    backup = cluster.backup()
    since = cluster.enrol([0], 1, 0, "move")
    wait_for("readings on the new feeder", lambda: fleet.saved[0][-1] > since + 1000)
    acked = fleet.collect(15)[0]
    cluster.restore(backup)
    cluster.start()
    cluster.order("resume")
    cluster.wait_until_healthy()
    return cluster.unmarked_hole(0, acked, 30)


def restore_false_loss_of_replaced_pair(binary: Path, folder: Path) -> str | None:
    """Two gateways are replaced after the backup, and the operator repeats that after the restore."""
    cluster, fleet = started(binary, folder, [2, 2, 2, 2])
    backup = cluster.backup()
    for number in 0, 1:
        cluster.describe("gateway", number + 3)
        cluster.init()
        cluster.start_nodes(f"gateway:{number + 3}")
        cluster.order("node", "add", f"gateway:{number + 3}")
        cluster.order("node", "remove", f"gateway:{number}")
        cluster.end_nodes(signal.SIGTERM, f"gateway:{number}")
        del cluster.nodes[f"gateway:{number}"]
        cluster.init()
    acked = fleet.collect(10)
    cluster.restore(backup)
    cluster.start()
    for number in 0, 1:
        cluster.order("node", "add", f"gateway:{number + 3}")
    time.sleep(20)
    for number in 0, 1:
        cluster.order("node", "remove", f"gateway:{number}", "--force")
    cluster.order("resume")
    time.sleep(20)
    for device in acked:
        times = [at for at in fleet.saved[device] if at <= max(acked[device])]
        rows = cluster.pages(f"/v1/devices/{device}/readings?", "readings", min(times), max(times) + 1)
        if set(times) - {row["time"] for row in rows}:
            raise NoVerdict(f"readings of device {device} are missing, so a loss would be true")
    losses = cluster.status()["losses"]
    return f"every reading is on its page, and status names a loss: {losses}" if losses else None


def tentative_restore_backdates_enrolment(binary: Path, folder: Path) -> str | None:
    """After a restore, a new device is enrolled before any gateway or relay has started."""
    cluster, fleet = started(binary, folder, [4])
    backup = cluster.backup()
    published = max(fleet.collect(150)[0])
    cluster.restore(backup)
    cluster.start_nodes(*cluster.named("coordinator"), *cluster.named("aggregator"))
    since = wait_for("the enrolment", lambda: cluster.enrol([100], 0, 0), 40)
    return (
        f"it counts from {published - since} ms before the last reading that was acked" if since < published else None
    )


def torn_tail_unnoticed(binary: Path, folder: Path) -> str | None:
    """In a power cut, every log loses its last half second, at the end of a commit."""
    cluster, fleet = started(binary, folder, [2])
    for _ in range(5):  # The coordinators may have just recorded the logs' lengths.
        fleet.collect(15)
        lengths = {file: file.stat().st_size for file in cluster.dir.glob("nodes/gateway-*/data/readings-*.seg")}
        acked = fleet.collect(3)[0]
        cluster.stop()
        for file, length in lengths.items():
            os.truncate(file, length)
        cluster.start()
        fleet.collect(25)
        cluster.wait_until_healthy()
        if evidence := cluster.unmarked_hole(0, acked, 3):
            return evidence
    return None


def rollback_unnoticed(binary: Path, folder: Path) -> str | None:
    """The disks of coordinators, controllers and relays go back to before a stop, while the devices stay on.

    A file that is put back within 2 s looks like an original, as one in a snapshot of a whole disk does.
    """
    cluster, fleet = started(binary, folder, [10, 10])
    folders = [cluster.home(name) / "data" for name in cluster.nodes if not name.startswith(("gateway", "aggregator"))]
    began = time.monotonic()
    cluster.order("setpoint", "all", "--activation", "0.5", "--for-s", "600")
    time.sleep(0.3)
    snapshot = {file: file.read_bytes() for data in folders for file in data.rglob("*") if file.is_file()}
    cluster.order("emergency-stop")
    cluster.stop()
    for file, content in snapshot.items():
        file.write_bytes(content)
    if time.monotonic() - began > 1.8:
        raise NoVerdict("the files were put back too late to look like originals")
    time.sleep(3)
    cluster.start()
    fleet.collect(50)
    following = sum(bool(order) for order in fleet.orders())
    return f"a confirmed stop is undone, and {following} devices follow the old setpoint" if following else None


def megawatts_lost(binary: Path, folder: Path) -> str | None:
    """Both owners of a region lose their disks in a power cut."""
    cluster, fleet = started(binary, folder, [10, 10])
    times = fleet.collect(50)[0]
    path = f"/v1/regions/windows?from={times[20]}&to={times[25]}"
    wait_for("megawatts", lambda: all(window["reserve_up_w"] for window in cluster.get(path)["windows"]))
    cluster.stop()
    for name in cluster.named("aggregator"):
        cluster.wipe(name)
    cluster.start()
    wait_for("the windows", lambda: any(window["devices"] == 20 for window in cluster.get(path)["windows"]))
    time.sleep(10)
    lost = [window for window in cluster.get(path)["windows"] if window["reserve_up_w"] is None]
    return f"{len(lost)} windows have their readings back, and no megawatts" if lost else None


def tiny_size_limit(binary: Path, folder: Path) -> str | None:
    """The operator means 1 TB."""
    try:
        Cluster(binary, folder, [10], "[retention]\nreadings_bytes = 1")
    except subprocess.CalledProcessError as error:
        if "readings_bytes" in error.stderr:
            return None
        raise
    return "init accepts readings_bytes = 1, which keeps no sealed file"


class Loaded(Battery):
    """Left alone its home draws 2 kW."""

    def headroom_w(self) -> tuple[int, int, int]:
        return 2_000, 5_000, 5_000


def revoked_device_obeys_on_detour(binary: Path, folder: Path) -> str | None:
    """While it is offline, a device is moved from feeder 0 to 1, which is limited, and on to 2, which is not."""
    cluster, fleet = started(binary, folder, [10, 10, 10], [Loaded() for _ in range(30)])
    cluster.order("feeder-limit", "1", "--watts", "10000")
    fleet.offline.add(0)
    for feeder in 1, 2:
        cluster.enrol([0], feeder, 0, "move")
        time.sleep(8)
    fleet.offline.clear()
    orders = []
    for _ in range(1000):
        time.sleep(0.02)
        orders.append(fleet.orders()[0])
    if all(order is None for order in orders):
        raise NoVerdict("the device got no command")
    wrong = [order for order in orders if order]
    return f"for {len(wrong) / 50} s it obeys up to {max(wrong)}, on a feeder with no limit" if wrong else None


class Tardy(Loaded):
    """It acts a second after an order."""

    def __init__(self) -> None:
        super().__init__()
        self.pending: deque[tuple[float, int]] = deque()
        self.acting = self.last_w = 0

    def power_w(self, order: int) -> int:
        self.pending.append((time.monotonic() + 1, order))
        while self.pending[0][0] <= time.monotonic():
            self.acting = self.pending.popleft()[1]
        self.last_w = super().power_w(self.acting)
        return self.last_w


def loops_ring_with_dead_time(binary: Path, folder: Path) -> str | None:
    """A feeder that draws 50 kW gets a limit of 40. A fifth of its load is all that has to go."""
    batteries = [Tardy() for _ in range(25)]
    cluster, fleet = started(binary, folder, [25, 25], batteries)
    fleet.collect(25)
    cluster.order("feeder-limit", "0", "--watts", "40000")
    loads = []
    for _ in range(150):
        time.sleep(0.1)
        loads.append(sum(battery.last_w for battery in batteries))
    if min(loads) > 41_000:
        raise NoVerdict("the feeder was not relieved")
    return f"the relief turns a load of 50 kW into one of {min(loads) // 1000} kW" if min(loads) < 0 else None


CASES = [
    named(restore_false_loss_of_replaced_pair),
    named(pages_short_after_restore),
    named(tentative_restore_backdates_enrolment),
    named(torn_tail_unnoticed),
    named(rollback_unnoticed),
    named(megawatts_lost),
    named(loops_ring_with_dead_time),
    named(revoked_device_obeys_on_detour),
    named(tiny_size_limit),
]
