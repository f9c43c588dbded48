"""The cases that an operator's steps show, on a real cluster with Python devices."""

import os
import shutil
import statistics
import time
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM

from device import Device
from testbed import wait_for

from .case import NoVerdict, named
from .harness import Cluster, Fleet, started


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


def mute_relay_counts_as_survivor(binary: Path, folder: Path) -> str | None:
    """A relay hears its devices, and nothing that it sends them arrives."""
    cluster, fleet = started(binary, folder, [20])
    fleet.muted.add(cluster.port("relay:1"))
    time.sleep(60)  # One that hears nothing is noticed after 50 s.
    loss = next(it for it in cluster.wait_until_healthy()["site_losses"] if it["site"] == "site-0")
    return "no device has heard the other site's relay for 60 s, and it counts" if loss["relays_survive"] else None


class OldFirmware(Device):
    """As in 0.3, it leaves a seat only after a verdict."""

    def change_seat(self, now: int) -> None:
        self.misseated_since = None
        super().change_seat(now)


def restore_strands_moved_devices(binary: Path, folder: Path) -> str | None:
    """A device is moved after a backup, and stays on through the restore."""
    cluster, fleet = started(binary, folder, [2, 2], OldFirmware)
    logs = [next(cluster.home(name).rglob("raft.log")) for name in cluster.named("coordinator")]
    backup = logs[0].read_bytes()
    cluster.move(range(1), 1)
    moved = next(it for it in fleet.links.values() if it.id == 0)
    wait_for("the new seat", lambda: moved.seat and moved.seat.feeder == 1)
    fleet.collect(25)
    cluster.stop()
    time.sleep(3)
    for log in logs:
        log.write_bytes(backup)
    cluster.start()
    wait_for("the restore", lambda: cluster.status()["restored_to"])
    cluster.order("resume")
    wait_for("a welcome to the former seat", lambda: moved.welcomed_seat and moved.welcomed_seat.feeder == 0)
    before, others = len(fleet.saved[0]), len(fleet.saved[1])
    wait_for("20 s of another device's acks", lambda: len(fleet.saved[1]) > others + 100)
    time.sleep(15)
    return f"the moved device holds {len(moved.unacked)} readings, unacked" if len(fleet.saved[0]) == before else None


def supplemented_final_windows(binary: Path, folder: Path, unmounted: bool) -> str | None:
    """A power cut of 12 minutes leaves a commit on the owner's disk alone. That disk returns once windows are final."""
    cluster, fleet = started(binary, folder, [8], drill=True)
    feeder = cluster.get("/v1/placement")["feeders"][0]
    owner, copy = (f"gateway:{feeder[part]}" for part in ("owner", "copy"))
    start = fleet.collect(15)[0][-1] // 1000 * 1000 - 2000
    span = f"from={start}&to={start + 5000}"
    cluster.running[copy].send_signal(SIGSTOP)
    time.sleep(0.48)
    cluster.stop()
    fleet.is_on = False
    cluster.set_wall_clocks(-48)
    data, disk = cluster.home(owner) / "data", cluster.home(owner) / "disk"
    if unmounted:
        data.rename(disk)
    cluster.start_nodes(*(name for name in cluster.nodes if unmounted or name != owner))
    fleet = Fleet(cluster, 8, boot=2)
    fleet.collect(50)
    if not unmounted:
        cluster.order("node", "remove", owner, "--force")

    def final_count() -> int:
        windows = cluster.get(f"/v1/feeders/windows?step=200ms&{span}")["windows"]
        return sum(it["revision"] for it in windows) if all(it["final"] and not it["stale"] for it in windows) else 0

    def paged_count() -> int:
        pages = [cluster.get(f"/v1/devices/{device}/readings?{span}") for device in range(8)]
        return 0 if any(it["stale"] for it in pages) else sum(len(it["readings"]) for it in pages)

    counted = wait_for("final windows", final_count)
    if unmounted:
        cluster.end_nodes(SIGTERM, owner)
        shutil.rmtree(data)
        disk.rename(data)
    cluster.start_nodes(owner)
    if not unmounted:
        cluster.order("node", "add", owner)
    for _ in range(30):
        time.sleep(1)
        if (paged := wait_for("whole pages", paged_count)) != counted:
            return f"final windows counted {counted} readings, and the pages now have {paged}"
    return None


def readded_gateway_supplements_final_windows(binary: Path, folder: Path) -> str | None:
    """The owner is removed, and then added again."""
    return supplemented_final_windows(binary, folder, unmounted=False)


def remounted_disk_supplements_final_windows(binary: Path, folder: Path) -> str | None:
    """The owner starts on an empty folder, and then with its disk."""
    return supplemented_final_windows(binary, folder, unmounted=True)


def usual_w(fleet: Fleet) -> float:
    """The median of what region 0 gives in the next 5 s."""
    seen_w = []
    for _ in range(25):
        fleet.collect(1)
        seen_w.append(fleet.given_w(0))
    if not (given_w := statistics.median(seen_w)):
        raise NoVerdict("the devices had no commands")
    return given_w


def short_dispatch(cluster: Cluster, fleet: Fleet) -> str | None:
    """Of 90% of the reserve."""
    asked_w = 0.9 * wait_for("a reserve", lambda: cluster.get("/v1/regions/0")["reserve_up_w"])
    cluster.order("dispatch", "0", "--mw", f"{asked_w / 1e6:.6f}", "--for-s", "600")
    fleet.collect(50)
    given_w = usual_w(fleet)
    return f"a dispatch of {asked_w:.0f} W was accepted, and gets {given_w} W" if given_w < 0.8 * asked_w else None


def reserve_counts_room_kept_for_others(binary: Path, folder: Path) -> str | None:
    """Of 50 batteries of 3 kW on a feeder of 20 kW, 30 are switched off."""
    cluster, fleet = started(binary, folder, [50])
    cluster.order("feeder-limit", "0", "--watts", "20000", "--force")
    fleet.collect(25)
    fleet.switch_off(range(20, 50))
    fleet.collect(75)
    return short_dispatch(cluster, fleet)


def unheard_moved_devices_add_to_dispatch(binary: Path, folder: Path) -> str | None:
    """Eight devices that reach no gateway are moved to another region. Both regions have a dispatch of 30 kW."""
    cluster, fleet = started(binary, folder, [24, 24], regions=2)
    for region in "01":
        cluster.order("dispatch", region, "--mw", "0.03", "--for-s", "600")
    fleet.collect(40)
    ports = cluster.gateway_ports()
    fleet.is_barred = lambda device, port: device.id < 8 and port in ports
    time.sleep(15)
    cluster.move(range(8), 1, "--force")
    excesses = []
    for _ in range(40):
        time.sleep(0.5)
        if (given_w := fleet.given_w(1)) > 36_000:
            excesses.append(given_w)
    return f"their new region gave up to {max(excesses)} W for {len(excesses) / 2} s" if len(excesses) > 4 else None


def arrived_devices_stay_awaited(binary: Path, folder: Path) -> str | None:
    """One file moves 15 running devices to a limited feeder, and enrols 20 there that are off."""
    cluster, fleet = started(binary, folder, [5, 15])
    cluster.order("feeder-limit", "0", "--watts", "20000", "--force")
    fleet.collect(15)
    cluster.enrol_rows(
        [f"{it},0,,move" for it in range(5, 20)] + [f"{it},0,0,enrol" for it in range(100, 120)], "--force"
    )
    fleet.collect(100)
    return short_dispatch(cluster, fleet)


def enrolment_dips_dispatch(binary: Path, folder: Path) -> str | None:
    """40 devices that are off are enrolled on a limited feeder, whose 20 running ones give a dispatch of 15 kW."""
    cluster, fleet = started(binary, folder, [20])
    cluster.order("feeder-limit", "0", "--watts", "20000", "--force")
    fleet.collect(30)
    cluster.order("dispatch", "0", "--mw", "0.015", "--for-s", "600")
    fleet.collect(40)
    cluster.enrol_rows([f"{it},0,0,enrol" for it in range(100, 140)], "--force")
    dips = []
    for _ in range(24):
        time.sleep(0.5)
        if 0 < (given_w := fleet.given_w(0)) < 12_000:
            dips.append(given_w)
    return f"it fell to {min(dips)} W for {len(dips) / 2} s" if len(dips) > 4 else None


def exchanged_off_devices_cut_dispatch(binary: Path, folder: Path) -> str | None:
    """Two limited feeders exchange 10 devices that have never run, during a dispatch of 26 kW."""
    cluster, fleet = started(binary, folder, [10, 10])
    cluster.enrol_rows([f"{it},{it % 2},0,enrol" for it in range(100, 120)], "--force")
    for feeder in "01":
        cluster.order("feeder-limit", feeder, "--watts", "15000", "--force")
    fleet.collect(50)
    cluster.order("dispatch", "0", "--mw", "0.026", "--for-s", "600")
    fleet.collect(30)
    cluster.enrol_rows([f"{it},{1 - it % 2},,move" for it in range(100, 120)], "--force")
    fleet.collect(75)
    return f"15 s later it gets {given_w} W" if (given_w := usual_w(fleet)) < 21_000 else None


CASES = [
    named(exchanged_off_devices_cut_dispatch),
    named(arrived_devices_stay_awaited),
    named(enrolment_dips_dispatch),
    named(unheard_moved_devices_add_to_dispatch),
    named(remounted_disk_supplements_final_windows),
    named(reserve_counts_room_kept_for_others),
    named(readded_gateway_supplements_final_windows),
    named(restore_strands_moved_devices),
    named(mute_relay_counts_as_survivor),
    named(torn_tail_unnoticed),
    named(false_loss),
    named(loss_names_sound_time),
    named(rollback_unnoticed),
    named(stale_nodes_vouch),
    named(megawatts_lost),
]
