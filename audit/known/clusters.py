"""The cases that an operator's steps show, on a real cluster with Python devices."""

import os
import time
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP

from testbed import wait_for

from .case import NoVerdict, named
from .harness import Fleet, started


def torn_tail_unnoticed(binary: Path, folder: Path) -> str | None:
    """In a power cut, every log loses its last half second, at the end of a commit."""
    cluster, fleet = started(binary, folder, [2])
    for _ in range(5):  # The coordinators may have just recorded the logs' lengths.
        fleet.collect(15)
        # The running indexes come first, so that they tell of nothing that the segments lose.
        names = ("readings.running", "readings-*.seg")
        lengths = {it: it.stat().st_size for name in names for it in cluster.dir.glob(f"nodes/gateway-*/data/{name}")}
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


def false_loss(binary: Path, folder: Path) -> str | None:
    """In a power cut, one bit flips in the newest segment of every log, each time in another second.

    The running indexes are ruined too.
    """
    cluster, fleet = started(binary, folder, [2])
    acked = fleet.collect(100)[0]
    cluster.stop()
    logs = [sorted(cluster.home(name).glob("data/readings-*.seg")) for name in cluster.named("gateway")]
    for number, (*_, segment) in enumerate(filter(None, logs)):
        content = bytearray(segment.read_bytes())
        content[len(content) * (number + 1) // 4] ^= 1
        segment.write_bytes(content)
        segment.with_name("readings.running").write_bytes(b"")
    cluster.start()
    fleet.collect(75)
    losses = cluster.wait_until_healthy()["losses"]
    if cluster.missing(acked):
        raise NoVerdict("readings are really missing")
    return f"all {len(acked)} acked readings are there, and a loss is named: {losses[0]}" if losses else None


def loss_names_sound_time(binary: Path, folder: Path) -> str | None:
    """The same two blocks, about 15 s apart, are damaged in both logs."""
    cluster, fleet = started(binary, folder, [2])
    acked = fleet.collect(150)[0]
    cluster.stop()
    logs = {it: bytearray(it.read_bytes()) for it in cluster.dir.glob("nodes/gateway-*/data/readings-*.seg")}
    blocks, rest = [], bytes(max(logs.values(), key=len))
    while length := int.from_bytes(rest[8:12], "little"):
        blocks.append(rest[:length])
        rest = rest[length:]
    for segment, content in logs.items():
        for block in (blocks[len(blocks) // 4], blocks[len(blocks) * 3 // 4]):
            if (at := content.find(block)) >= 0:
                content[at + len(block) // 2] ^= 1
        segment.write_bytes(content)
    cluster.start()
    fleet.collect(75)
    losses = wait_for("a loss", lambda: cluster.status()["losses"])
    sound = sum(any(it["from"] <= at < it["until"] for it in losses) for at in {*acked} - cluster.missing(acked))
    return f"a loss of two blocks names {sound} readings of a device that are there" if sound > 10 else None


def undone_stop(fleet: Fleet) -> str | None:
    fleet.collect(50)
    following = sum(bool(order) for order in fleet.orders())
    return f"a confirmed stop is undone, and {following} devices follow the old setpoint" if following else None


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
    return undone_stop(fleet)


def stale_nodes_vouch(binary: Path, folder: Path) -> str | None:
    """Only a relay and two coordinators know of a stop. Then one coordinator's disk goes back, and the others die.

    A folder that is moved aside and back keeps its times, as one in a snapshot of a whole disk does.
    """
    cluster, fleet = started(binary, folder, [10, 10])
    rolled_back, unaware, lost = cluster.named("coordinator")
    data, snapshot = cluster.home(rolled_back) / "data", folder / "snapshot"
    cluster.order("setpoint", "all", "--activation", "0.5", "--for-s", "600")
    cluster.end_nodes(SIGKILL, rolled_back)
    data.rename(snapshot)
    cluster.start_nodes(rolled_back)
    cluster.wait_until_healthy()
    fleet.collect(15)
    cluster.end_nodes(SIGKILL, rolled_back)
    fleet.collect(25)
    cluster.end_nodes(SIGKILL, unaware)
    paused = [process for name, process in cluster.running.items() if name not in (lost, "relay:0")]
    for process in paused:
        process.send_signal(SIGSTOP)
    cluster.start_nodes(rolled_back)
    cluster.order("emergency-stop")
    cluster.end_nodes(SIGKILL, rolled_back, lost, "relay:0")
    cluster.wipe(rolled_back)
    snapshot.rename(data)
    time.sleep(3)
    for process in paused:
        process.send_signal(SIGCONT)
    cluster.start_nodes(rolled_back, unaware)
    return undone_stop(fleet)


def megawatts_lost(binary: Path, folder: Path) -> str | None:
    """Both owners of a region lose their disks in a power cut."""
    cluster, fleet = started(binary, folder, [10, 10])
    times = fleet.collect(50)[0]
    path = f"/v1/regions/windows?from={times[20]}&to={times[25]}"
    wait_for("megawatts", lambda: all(window["asked_w"] is not None for window in cluster.get(path)["windows"]))
    cluster.stop()
    for name in cluster.named("aggregator"):
        cluster.wipe(name)
    cluster.start()
    wait_for("the windows", lambda: any(window["devices"] == 20 for window in cluster.get(path)["windows"]))
    time.sleep(10)
    lost = [window for window in cluster.get(path)["windows"] if window["asked_w"] is None]
    return f"{len(lost)} windows have their readings back, and no asked megawatts" if lost else None


CASES = [
    named(torn_tail_unnoticed),
    named(false_loss),
    named(loss_names_sound_time),
    named(rollback_unnoticed),
    named(stale_nodes_vouch),
    named(megawatts_lost),
]
