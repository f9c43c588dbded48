"""The cases that an operator's steps show, on a real cluster with Python devices."""

import json
import os
import signal
import subprocess
import threading
import time
from pathlib import Path

from device import Battery
from testbed import wait_for

from .case import NoVerdict, named
from .harness import Cluster, Fleet, started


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
    return cluster.unmarked_hole({0: acked}, 30)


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


def tentative_restore_cuts_pages(binary: Path, folder: Path) -> str | None:
    """Restored coordinators start first, and no device is heard. One gateway was away, and one has lost its disk."""
    cluster, fleet = started(binary, folder, [1] * 8, drill=True)
    time.sleep(3)
    backup = cluster.backup()
    cluster.end_nodes(signal.SIGTERM, "gateway:2")
    fleet.offline.update(range(8))
    cluster.stop()
    cluster.set_clocks(8)
    cluster.start_nodes(*cluster.nodes.keys() - {"gateway:2"})
    fleet = Fleet(cluster, {device: Battery() for device in range(8)}, boot=2)
    acked = fleet.collect(40)
    fleet.offline.update(acked)
    cluster.restore(backup)
    cluster.wipe("gateway:0")
    cluster.set_clocks(19)
    cluster.start_nodes(*cluster.named("coordinator"))
    time.sleep(8)
    cluster.start_nodes(*cluster.nodes.keys() - cluster.running.keys())
    time.sleep(5)
    cluster.order("resume")
    return cluster.unmarked_hole(acked, 30)


def stream_keeps_stale(binary: Path, folder: Path) -> str | None:
    """An aggregator's links have 900 ms of delay for 1.5 s, six times."""
    cluster, fleet = started(binary, folder, [1] * 6, drill=True)
    is_stale: dict[tuple[int, int], bool] = {}

    def listen() -> None:
        for line in cluster.open("/v1/feeders/live"):
            for window in json.loads(line[5:])["windows"] if line.startswith(b"data:") else []:
                is_stale[window["id"], window["window_start"]] = window["stale"]

    (listener := threading.Thread(target=listen, daemon=True)).start()
    start = max(fleet.collect(10)[0])
    others = [{"role": role} for role in ("coordinator", "gateway", "relay", "controller", "aggregator")]
    for _ in range(6):
        cluster.set_faults("aggregator:0", cuts=[{"with": others, "direction": "both", "delay_ms": 900}])
        time.sleep(1.5)
        cluster.set_faults("aggregator:0")
        time.sleep(5)
    end = max(fleet.saved[0])
    time.sleep(12)
    if not listener.is_alive():
        raise NoVerdict("the stream ended")
    windows = wait_for("the windows", lambda: cluster.pages("/v1/feeders/windows?", "windows", start, end))
    left = [it for it in windows if not it["stale"] and is_stale.get((it["id"], it["window_start"]))]
    return f"the stream's last word on {len(left)} whole windows is stale" if left else None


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


def stale_audit(binary: Path, folder: Path) -> str | None:
    """The leader confirms a new node, and dies before the others hear that it is committed."""
    cluster, _ = started(binary, folder, [2], drill=True)
    cluster.describe("gateway", 3)
    cluster.init()
    leaders = wait_for("a leader", lambda: [node for node in cluster.status()["nodes"] if node["leader"]])
    leader = f"coordinator:{leaders[0]['id']}"
    # The order goes through aggregator 0 to the leader. Aggregator 1 hears only the others.
    slow = {"with": [{"role": "coordinator"}], "direction": "out", "delay_ms": 100}
    cluster.set_faults(leader, cuts=[slow, {"with": [{"node": "aggregator:1"}], "direction": "both"}])
    for name in set(cluster.named("coordinator")) - {leader}:
        cluster.set_faults(name, cuts=[{"with": [{"node": "aggregator:0"}], "direction": "both"}])
    time.sleep(1)
    cluster.order("node", "add", "gateway:3")
    cluster.end_nodes(signal.SIGKILL, leader)

    def log() -> str:
        return str(cluster.get("/v1/audit", f"http://{cluster.nodes['aggregator:1']['public']}"))

    if "add gateway:3" in wait_for("the audit log", log):
        return None
    wait_for("the entry", lambda: "add gateway:3" in log())
    return "the audit log lacks a `node add` that has succeeded, and has it later"


CASES = [
    named(restore_false_loss_of_replaced_pair),
    named(pages_short_after_restore),
    named(tentative_restore_backdates_enrolment),
    named(tentative_restore_cuts_pages),
    named(stream_keeps_stale),
    named(torn_tail_unnoticed),
    named(rollback_unnoticed),
    named(megawatts_lost),
    named(stale_audit),
    named(tiny_size_limit),
]
