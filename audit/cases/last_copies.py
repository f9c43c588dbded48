"""Nothing gives up the last copy of a reading."""

import shutil
import subprocess
import time
from signal import SIGTERM

from harness import Deployment, Fleet, soon, wait_for

from .case import NoVerdict, Stage, Wrong, case


def power_cut(cluster: Deployment, fleet: Fleet, until_minute: int) -> None:
    """It lasts long enough for all that was saved before it to be sealed."""
    devices = list(fleet.devices)
    cluster.stop()
    fleet.switch_off(devices)
    cluster.set_wall_clocks(until_minute)
    cluster.start()
    fleet.switch_on(devices)
    fleet.collect(10)


def lacking(cluster: Deployment, acked: dict[int, list[int]]) -> int:
    """How many of these readings are in no page, or only in one that is stale."""
    count = 0
    for device, times in acked.items():
        page = cluster.get(f"/v1/devices/{device}/readings?from={min(times)}&to={max(times) + 1}")
        count += len(set(times) - {it["time"] for it in page["readings"] if not page["stale"]})
    return count


@case
def restore_salvages_no_unlisted_file(stage: Stage) -> Wrong | None:
    """Every copy of the files that were sealed since the backup has a bad bit in its index."""
    cluster, fleet = stage.started([4, 4], drill=True)
    backup = (cluster.home("coordinator:0") / "data/raft.log").read_bytes()
    acked = fleet.collect(25)
    power_cut(cluster, fleet, -48)
    wait_for("sealed files", lambda: any(cluster.dir.glob("nodes/gateway-*/data/readings-*.sealed")))
    fleet.collect(50)
    cluster.stop()
    for file in cluster.dir.glob("nodes/gateway-*/data/readings-*.sealed"):
        content = file.read_bytes()
        file.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
    for name in cluster.named("coordinator"):
        (cluster.home(name) / "data/raft.log").write_bytes(backup)
    cluster.start()
    wait_for("the restore", lambda: cluster.status()["restored_to"])
    fleet.collect(100)
    cluster.order("resume")
    fleet.collect(25)
    lost = 0 if soon(lambda: not lacking(cluster, acked)) else lacking(cluster, acked)
    losses = cluster.status()["losses"]
    if not (lost or losses or any(cluster.dir.glob("nodes/gateway-*/data/readings-*ffff-*.sealed"))):
        raise NoVerdict("nothing was salvaged, so the logs still had the readings")
    return (
        Wrong(f"{lost} readings of sound blocks are lacking, and the losses are {losses}") if lost or losses else None
    )


@case
def full_disk_trims_only_copy_in_its_site(stage: Stage) -> Wrong | None:
    """A gateway's disk has less room left than its log takes. It must give up its feeders, and keep every reading."""
    cluster, fleet = stage.started([20, 20], drill=True)
    data, moved = cluster.home("gateway:0") / "data", stage.folder / "moved"
    cluster.end_nodes(SIGTERM, "gateway:0")
    data.rename(moved)
    data.mkdir()
    subprocess.run(f"mount -t tmpfs -o size=64m tmpfs {data} && cp -a {moved}/. {data}", shell=True, check=True)
    cluster.start_nodes("gateway:0")

    def works() -> bool:
        return any(0 in (it["owner"], it["copy"]) for it in cluster.get("/v1/placement")["feeders"])

    wait_for("its feeders", works)
    acked = fleet.collect(150)
    log_bytes = sum(file.stat().st_size for file in data.glob("*.seg"))
    (data / "filler").write_bytes(bytes(shutil.disk_usage(data).free - log_bytes * 9 // 10))
    time.sleep(5)
    node = next(it for it in cluster.status()["nodes"] if (it["role"], it["id"]) == ("gateway", 0))
    if works() or node["gauges"]["gateway_disk_failed"]:
        return Wrong(f"its log of {log_bytes} bytes has gone on growing: {node}")
    power_cut(cluster, fleet, -48)
    fleet.collect(100)
    is_whole = soon(lambda: not lacking(cluster, acked))
    return None if is_whole else Wrong(f"{lacking(cluster, acked)} readings are lacking")
