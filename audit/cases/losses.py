"""Acked readings stay, and what is lost is named: no more, and no less."""

import os
import time
from functools import partial

from harness import Deployment, Json, wait_for
from harness.disks import damage_blocks

from .case import NoVerdict, Stage, Wrong, case


def page(cluster: Deployment, times: list[int]) -> Json:
    """Of device 0."""
    return wait_for("a page", partial(cluster.get, f"/v1/devices/0/readings?from={min(times)}&to={max(times) + 1}"))


def missing(times: list[int], page: Json) -> set[int]:
    return set(times) - {reading["time"] for reading in page["readings"] + page["late"]}


@case
def torn_tail_unnoticed(stage: Stage) -> Wrong | None:
    """In a power cut, every log loses its last half second, at the end of a commit."""
    cluster, fleet = stage.started([2])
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
        for _ in range(3):
            time.sleep(1)
            found = page(cluster, acked)
            if (lacking := len(missing(acked, found))) and not found["stale"] and not found.get("next"):
                return Wrong(f"a page that is not stale lacks {lacking} of {len(acked)} acked readings", lacking)
    return None


@case
def false_loss(stage: Stage) -> Wrong | None:
    """In a power cut, one bit flips in the newest segment of every log, each time in another second.

    The running indexes are ruined too.
    """
    cluster, fleet = stage.started([2])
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
    if missing(acked, page(cluster, acked)):
        raise NoVerdict("readings are really missing")
    sure = [it for it in losses if not it["possible"]]
    return Wrong(f"all {len(acked)} acked readings are there, and a loss is named as sure: {sure[0]}") if sure else None


@case
def loss_names_sound_time(stage: Stage) -> Wrong | None:
    """The same two blocks, about 15 s apart, are damaged in both logs."""
    cluster, fleet = stage.started([2])
    acked = fleet.collect(150)[0]
    cluster.stop()
    damage_blocks(cluster, 0.25, 0.75)
    cluster.start()
    fleet.collect(75)
    losses = wait_for("a loss", lambda: cluster.status()["losses"])
    named = {at for at in acked for it in losses for start, end in it["ranges"] if start <= at < end}
    if unnamed := (gone := missing(acked, page(cluster, acked))) - named:
        return Wrong(f"{len(unnamed)} acked readings are gone, and no loss names them")
    sound = len(named - gone)
    return Wrong(f"a loss of two blocks names {sound} readings that are there", sound) if sound > 10 else None


@case
def megawatts_lost(stage: Stage) -> Wrong | None:
    """Both owners of a region lose their disks in a power cut."""
    cluster, fleet = stage.started([10, 10])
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
    return Wrong(f"{len(lost)} windows have their readings back, and no asked megawatts") if lost else None


@case
def restore_strands_moved_devices(stage: Stage) -> Wrong | None:
    """A device is moved after a backup, and stays on through the restore."""
    cluster, fleet = stage.started([2, 2])
    logs = [next(cluster.home(name).rglob("raft.log")) for name in cluster.named("coordinator")]
    backup = logs[0].read_bytes()
    cluster.enrol_rows(["0,1,,move"])
    moved = fleet.devices[0]
    wait_for("the new seat", lambda: moved.seat and moved.seat.feeder == 1)
    fleet.collect(25)
    cluster.stop()
    time.sleep(3)
    for log in logs:
        log.write_bytes(backup)
    cluster.start()
    wait_for("the restore", lambda: cluster.status()["restored_to"])
    cluster.order("resume")
    before, others = len(fleet.saved[0]), len(fleet.saved[1])
    wait_for("20 s of another device's acks", lambda: len(fleet.saved[1]) > others + 100)
    acked = len(fleet.saved[0]) - before
    return None if acked and moved.feeder == 1 else Wrong(f"it has got {acked} acks, and is on feeder {moved.feeder}")
