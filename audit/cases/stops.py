"""An emergency stop can be given, and lasts until an operator who knows of it resumes."""

import subprocess
import time
from functools import partial
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP

from harness import Appliance, Fleet, soon, wait_for

from .case import NoVerdict, Stage, Wrong, case

WRITTEN = 9
"""The tag of `Record::Written`, in `crates/raft/src/record.rs`."""


def undone_stop(fleet: Fleet) -> Wrong | None:
    fleet.collect(50)
    following = sum(bool(order) for order in fleet.orders())
    return Wrong(f"a confirmed stop is undone, and {following} devices follow the old setpoint") if following else None


@case
def retried_resume_lifts_stop(stage: Stage) -> Wrong | None:
    """A resume goes to an aggregator that has just died. Another operator stops the fleet. The resume is retried."""
    cluster, fleet = stage.started([20])
    cluster.order("setpoint", "all", "--activation", "0.5", "--for-s", "600")
    cluster.order("emergency-stop")
    bare = {"Idempotency-Key": "5c1d0f6e9b7a"}
    versioned = {"Idempotency-Key": "9b7a5c1d0f6e", "If-Match": f'"{cluster.status()["map_version"]}"'}
    cluster.end_nodes(SIGKILL, "aggregator:0")
    for headers in bare, versioned:
        assert cluster.post("/v1/resume", headers) is None
    cluster.order("emergency-stop")
    time.sleep(1)
    for headers in bare, versioned:
        if cluster.post("/v1/resume", headers, cluster.apis["aggregator:1"]) == 200:
            return Wrong(f"the retry with {', '.join(headers)} got 200, after a later, confirmed stop")
    return undone_stop(fleet)


@case
def black_hole_leader(stage: Stage) -> Wrong | None:
    """The links of the Raft leader's site lose packets of over 1,450 bytes, and no ICMP says so.

    The other two sites are sound, so they must go on acking, and take a stop. With 2,400 feeders a failover is a large
    entry, and enough devices run that a gateway's messages fill a packet.
    """
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    cluster, fleet = stage.started([2] * 60 + [1] * 2340, appliances=[Appliance() for _ in range(120)])
    leader = wait_for("a leader", lambda: [it for it in cluster.cli("status").splitlines() if it.endswith("leader")])
    inside = cluster.host(leader[0].split()[0]).rpartition(".")[0] + ".0/24"
    outside = "{ " + ", ".join({f"127.0.{site}.0/24" for site in (1, 2, 3)} - {inside}) + " }"
    stage.drop(*(f"ip saddr {a} ip daddr {b} meta length > 1450" for a, b in [(inside, outside), (outside, inside)]))
    time.sleep(25)
    acked = fleet.acked_within(5)
    try:
        cluster.cli("emergency-stop")
    except subprocess.CalledProcessError as error:
        return Wrong(f"{acked} of 120 devices get acks, and the stop is refused: {error.stderr[:120]}")
    time.sleep(1)
    following = sum(order is not None for order in fleet.orders())
    evidence = f"{acked} of 120 devices get acks, and {following} follow after a stop"
    return Wrong(evidence) if following or acked < 120 else None


def crc32c(data: bytes) -> bytes:
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (0x82F63B78 if crc & 1 else 0)
    return (crc ^ 0xFFFFFFFF).to_bytes(4, "little")


def put_back_as_original(log: Path, content: bytes) -> bool:
    """Puts a coordinator's log back so that it looks as it would in a snapshot of a whole disk. Says whether it does.

    A log is taken for a copy if its ctime is over 2 s after its last `Record::Written`. A snapshot keeps the ctime,
    which we can't, so we move that record's time along with it.
    """
    now_us = time.time_ns() // 1000
    varint = bytes(now_us >> shift & 0x7F | (0x80 if shift < 49 else 0) for shift in range(0, 56, 7))
    body = bytes([WRITTEN]) + varint
    length = len(body).to_bytes(4, "little")
    log.write_bytes(content + length + crc32c(length) + crc32c(body) + body)
    return log.stat().st_ctime_ns // 1000 < now_us + 1_800_000


@case
def rollback_lifts_stop(stage: Stage) -> Wrong | None:
    """The disks of all servers go back to before a stop, while half of the devices reboot.

    It is right only once the servers have come back armed, and every device has held its stop against them.
    """
    cluster, fleet = stage.started([10, 10])
    folders = [cluster.home(name) / "data" for name in cluster.nodes]
    cluster.order("setpoint", "all", "--activation", "0.5", "--for-s", "600")
    wait_for("the devices to follow", lambda: all(fleet.orders()))
    cluster.wait_until_healthy()
    # The logs are read last, since a node that knows of a later map than theirs would give the rollback away.
    files = sorted((file for data in folders for file in data.rglob("*")), key=lambda file: file.name == "raft.log")
    snapshot = {file: file.read_bytes() for file in files if file.is_file()}
    saved = {id: flash.get("stop") for id, flash in fleet.flash.items()}
    cluster.order("emergency-stop")
    wait_for("the devices to save the stop", lambda: all(fleet.flash[id].get("stop") != saved[id] for id in saved))
    cluster.stop()
    for file, content in snapshot.items():
        if file.name == "raft.log":
            wait_for("a log that looks like an original", partial(put_back_as_original, file, content))
        else:
            file.write_bytes(content)
    fleet.switch_on(range(0, 20, 2))
    time.sleep(3)
    cluster.start()

    def have_all_heard() -> bool:
        if any(fleet.orders()):
            return True
        status = cluster.cli("status")
        if "EMERGENCY STOP is set" in status:
            raise NoVerdict("the servers noticed the rollback, so no device had to hold its stop")
        return "20 DEVICES HOLD A LATER STOP" in status

    wait_for("every device to hear the old setpoint", have_all_heard)
    if wrong := undone_stop(fleet):
        return wrong
    cluster.order("resume")
    wait_for("the devices to follow after a resume", lambda: all(fleet.orders()))
    return None


@case
def lost_stop_is_shown_and_lifted(stage: Stage) -> Wrong | None:
    """Half of the devices hold a stop that the cluster has lost, from before its clocks were set back by a year."""
    cluster, fleet = stage.started([10, 10])
    for id in range(10):
        fleet.flash[id]["stop"] = f"{int((time.time() + 365 * 86_400) * 1e6)} 0 0"
    fleet.switch_on(range(10))
    fleet.collect(50)
    if not soon(lambda: fleet.commanded() == 10 and "10 DEVICES HOLD A LATER STOP" in cluster.cli("status")):
        return Wrong(f"{fleet.commanded()} of 20 devices follow, and status says: {cluster.cli('status')}")
    cluster.order("resume")
    fleet.collect(50)
    if "STOP" in (status := cluster.cli("status")) or not soon(lambda: fleet.commanded() == 20):
        return Wrong(f"after a resume, {fleet.commanded()} of 20 devices follow, and status says: {status}")
    return None


@case
def stale_nodes_vouch(stage: Stage) -> Wrong | None:
    """Only a relay and two coordinators know of a stop. Then one coordinator's disk goes back, and the others die.

    A folder that is moved aside and back keeps its times, as one in a snapshot of a whole disk does.
    """
    cluster, fleet = stage.started([10, 10])
    rolled_back, unaware, lost = cluster.named("coordinator")
    data, snapshot = cluster.home(rolled_back) / "data", stage.folder / "snapshot"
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


@case
def leader_without_tcp(stage: Stage) -> Wrong | None:
    """A firewall drops the TCP of Raft's leader, and lets its heartbeats pass. Its log is idle, and so looks well."""
    cluster, fleet = stage.started([10, 10])
    leader = wait_for("a leader", lambda: [it for it in cluster.cli("status").splitlines() if it.endswith("leader")])
    host = cluster.host(leader[0].split()[0])
    stage.drop(*(f"ip {end} {host} ip protocol tcp" for end in ("saddr", "daddr")))
    try:
        cluster.enrol(list(range(1000, 3000, 2)), 0, 0)
        cluster.cli("emergency-stop")
    except subprocess.CalledProcessError as error:
        return Wrong(f"an order is refused: {error.stderr[:120]}")
    return undone_stop(fleet)


@case
def regional_token_steers_other_region(stage: Stage) -> Wrong | None:
    cluster, _ = stage.started([5, 5], regions=2)
    token = cluster.cli("token", "--role", "operator", "--regions", "1", "--expires-in", "never").strip()
    start = time.strftime("%Y-%m-%dT%H:00+00:00", time.gmtime(time.time() + 7200))
    for name, regions in ("own", [1]), ("both", [1, 0]):
        (stage.folder / name).write_text(
            "region,product,from,mw\n" + "".join(f"{id},fcr_n,{start},0.001\n" for id in regions)
        )
    allowed = ["disarm 1", "arm 1", "feeder-limit 1 --default", "schedule load own", "schedule clear 1"]
    barred = ["disarm 0", "disarm all", "emergency-stop", "feeder-limit 0 --default", "schedule load both"]
    for order in [*allowed, *barred, "schedule clear all", "default-limit --w-per-device 5000", "stream 0 --mw 0"]:
        command = [str(stage.binary), *order.split(), "--api", cluster.api]
        done = subprocess.run(command, cwd=stage.folder, env={"NORDLICHT_TOKEN": token}, capture_output=True, text=True)
        if not (done.returncode == 0 if order in allowed else "only for the regions [1]" in done.stderr):
            return Wrong(f"`{order}` gave {done.stdout}{done.stderr}")
    return None
