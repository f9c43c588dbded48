"""The cases that an operator's steps show, on a real cluster with Python devices."""

import os
import time
from pathlib import Path

from testbed import wait_for

from .case import NoVerdict, named
from .harness import started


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
        if evidence := cluster.unmarked_hole({0: acked}, 3):
            return evidence
    return None


def rollback_unnoticed(binary: Path, folder: Path) -> str | None:
    """The disks of all servers go back to before a stop, while the devices stay on.

    A file that is put back within 2 s looks like an original, as one in a snapshot of a whole disk does.
    """
    cluster, fleet = started(binary, folder, [10, 10])
    folders = [cluster.home(name) / "data" for name in cluster.nodes]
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


CASES = [
    named(torn_tail_unnoticed),
    named(rollback_unnoticed),
    named(megawatts_lost),
]
