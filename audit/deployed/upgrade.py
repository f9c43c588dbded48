"""Runs the last release until it has a history, and upgrades it by the changelog's steps."""

import csv
import json
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from harness import Deployment, DeviceProcess, Json, wait_for

SCENARIO = """seed = 5
duration_s = 1
history = { hours = 3, every_s = 20 }
cluster = { gateways = 4, aggregators = 5, controllers = 2, relays = 2, coordinators = 3 }
fleet = { devices = 600, feeders = 12, regions = 4 }
"""
PAST_MS = 4 * 3_600_000
FEEDER, MANUAL, DISARMED, SETPOINT = 12, 4, 1, -250
"""The Python devices have the region MANUAL to themselves."""
SPEAKING = [3_000_000_019, 77_777, 1_234_567_891]
SILENT = [1_000 + n * 2_654_435_761 % 2**31 for n in range(1, 20_001)]
SUMS = ("id", "window_start", "revision", "devices", "enrolled", "watt_eighths", "frequency_sum_mhz", "partial")
COLUMNS = ("time", "region", "feeder", "device", "interval_ms", "power_w", "frequency_mhz", "class", "charge")


class OldDevice(DeviceProcess):
    """It runs `firmware` until that is taken away."""

    def __init__(self, cluster: Deployment, device: int, firmware: Path) -> None:
        self.firmware: Path | None = firmware
        super().__init__(cluster, device)

    def start(self) -> None:
        if not self.firmware:
            return super().start()
        with self.log.open("a") as log:
            self.process = subprocess.Popen([sys.executable, self.firmware, self.keys], stdout=log)


def keeps(old: object, new: object) -> bool:
    """A later release may add fields."""
    if isinstance(old, dict) and isinstance(new, dict):
        return all(key in new and keeps(value, new[key]) for key, value in old.items())
    if isinstance(old, list) and isinstance(new, list):
        return len(old) == len(new) and all(map(keeps, old, new))
    return old == new


class Upgrade:
    def __init__(self, cluster: Deployment) -> None:
        self.cluster = cluster
        self.devices: list[OldDevice] = []
        self.revoked = cluster.cli("token", "--role", "viewer").strip()

    def operate(self) -> None:
        cluster = self.cluster
        for feeder, ids in ((FEEDER, SPEAKING), (FEEDER + 1, SILENT[:12_000]), (FEEDER + 2, SILENT[12_000:])):
            self.enrol(ids, feeder, "enrol")
        self.enrol(SILENT[:100], FEEDER + 2, "move")
        self.enrol(SILENT[100:200], FEEDER + 1, "revoke")
        cluster.cli("disarm", str(DISARMED))
        cluster.cli("setpoint", str(MANUAL), "--activation", str(SETPOINT / 1000), "--for-s", "86400")
        cluster.cli("droop", "3", "--deadband-mhz", "15", "--full-mhz", "300")
        cluster.cli("feeder-limit", "5", "--watts", "7000000")
        cluster.cli("default-limit", "--w-per-device", "5000")
        cluster.cli("revoke-token", self.revoked)

    def enrol(self, ids: list[int], feeder: int, action: str) -> None:
        rows, region = self.cluster.folder / "enrol.csv", MANUAL if feeder == FEEDER else 0
        rows.write_text("device,feeder,region,action\n" + "".join(f"{d},{feeder},{region},{action}\n" for d in ids))
        self.cluster.cli("enrol", str(rows), "--force")  # MANUAL is a new region.

    def age(self, minutes: float) -> None:
        """Feeders move and epochs rise meanwhile, so the history is in many hands."""
        for names in (["gateway:0", "controller:0"], ["aggregator:1", "coordinator:0"], ["gateway:2", "controller:1"]):
            time.sleep(max(0, minutes * 20 - 10))
            self.cluster.end_nodes(signal.SIGKILL, *names)
            time.sleep(4)
            self.cluster.start_nodes(*names)
            self.cluster.wait_until_healthy()
        time.sleep(10)

    def questions(self, start: int, end: int) -> dict[str, Callable[[str], object]]:
        cluster = self.cluster

        def windows(whose: str, step: str) -> Callable[[str], object]:
            def ask(api: str) -> object:
                rows = cluster.pages(f"/v1/{whose}/windows?step={step}&", "windows", start, end, api)
                return [{key: row[key] for key in (*SUMS, "stale")} for row in rows if row["window_end"] <= end]

            return ask

        def orders(api: str) -> object:
            entries = cluster.get("/v1/audit", api)["entries"]
            return [entry for entry in entries if entry["time"] < end]

        def feeders(api: str) -> object:
            rows = cluster.get("/v1/placement", api)["feeders"]
            return [{key: row[key] for key in ("feeder", "region", "limit_w")} for row in rows]

        asked = {f"{w} by {s}": windows(w, s) for w in ("regions", "feeders") for s in ("200ms", "1s", "1min")}
        return asked | {
            "command log": lambda api: cluster.pages("/v1/commands?", "commands", start, end, api),
            "settings": lambda api: cluster.get("/v1/settings", api),
            "roster": lambda api: cluster.get("/v1/roster", api),
            "audit log": orders,
            "feeders": feeders,
        }

    def export(self, start: int, end: int) -> Counter[str]:
        """A count and a sum of hashes for each feeder, of the columns that both releases have."""
        path, found = self.cluster.folder / "export.csv", Counter[str]()
        self.cluster.cli("export", "readings", "--from", str(start - PAST_MS), "--to", str(end), "--out", str(path))
        with path.open(newline="") as file:
            for row in csv.DictReader(file):
                found[f"count of {row['feeder']}"] += 1
                found[f"hash of {row['feeder']}"] += hash(tuple(row[column] for column in COLUMNS))
        path.unlink()
        return found

    def differences(self, before: Json, start: int, end: int) -> Iterator[str]:
        """An aggregator may refuse for a while. Its first answer must be right."""
        for name, api in self.cluster.apis.items():
            for what, ask in self.questions(start, end).items():
                (after,) = wait_for(f"{what} from {name}", lambda ask=ask, api=api: [ask(api)])  # type: ignore[misc]
                if not keeps(before[what], after):
                    kept = self.cluster.folder / f"{time.time():.0f} {name} {what}.json"
                    kept.write_text(json.dumps({"before": before[what], "after": after}))
                    yield f"{name} has changed the {what}: see {kept}"
        exported = wait_for("an export", lambda: self.export(start, end))
        yield from (
            f"the export has another {key}"
            for key in before["export"] | exported
            if exported[key] != before["export"][key]
        )

    def lost_acks(self) -> Iterator[str]:
        for device in self.devices:
            acked = {e["time"] for e in device.events("acked", verdict="saved")}
            sampled = {e["time"]: e["power_w"] for e in device.events("sampled")}
            rows = self.cluster.pages(f"/v1/devices/{device.id}/readings?", "readings", min(acked), max(acked) + 200)
            stored = Counter((row["time"], row["power_w"]) for row in rows)
            if wrong := sorted(t for t in acked if stored[t, sampled[t]] != 1):
                yield f"device {device.id}: {len(wrong)} acked readings are not stored once, from {wrong[0]}"

    def obeys(self, since: int, last_epoch: int) -> Iterator[str]:
        applied = wait_for("a command", lambda: self.devices[0].events("applied", since=since))[0]
        if applied["order"] != SETPOINT or applied["epoch"] <= last_epoch:
            yield f"after the epoch {last_epoch} and the setpoint {SETPOINT}, the new firmware applied {applied}"

    def token_is_refused(self) -> bool:
        token, self.cluster.token = self.cluster.token, self.revoked
        try:
            return not self.cluster.get("/v1/settings")
        except OSError as error:
            return getattr(error, "code", None) == 401
        finally:
            self.cluster.token = token


def upgrade(old: Path, old_firmware: Path, new: Path, out: Path, minutes: float) -> Iterator[str]:
    with ExitStack() as stack:
        cluster = Deployment.founded(old, out, SCENARIO)
        stack.callback(cluster.stop)
        cluster.start()
        cluster.start_fleet()
        cluster.wait_until_healthy()
        run = Upgrade(cluster)
        run.operate()
        time.sleep(3)
        for number in SPEAKING:
            run.devices.append(OldDevice(cluster, number, old_firmware))
            stack.callback(run.devices[-1].stop)
        witness = run.devices[0]
        start = wait_for("a reading", lambda: witness.events("sampled"))[0]["time"] // 60_000 * 60_000
        run.age(minutes)
        end = witness.events("sampled")[-1]["time"] // 1000 * 1000 - 5_000
        before: Json = {what: ask(cluster.api) for what, ask in run.questions(start, end).items()}
        before["export"] = run.export(start, end)
        readings = sum(count for key, count in before["export"].items() if key.startswith("count"))
        print(f"{readings} readings, {len(before['feeders by 200ms'])} windows, {len(before['command log'])} commands")

        shutil.copytree(cluster.dir / "admin", out / "backup")
        shutil.copy(cluster.home("coordinator:0") / "data" / "raft.log", out / "backup")
        cluster.end_nodes(signal.SIGTERM, *cluster.running)
        time.sleep(5)
        last_epoch, stopped = witness.events("applied")[-1]["epoch"], len(witness.events())
        cluster.stop_fleet()
        *flashed, unflashed = run.devices
        cluster.binary, left_behind = new, len(unflashed.events())
        cluster.cli("init", str(cluster.dir / "cluster.toml"))
        for device in flashed:
            device.stop()
            device.firmware = None
            device.keys.write_text(cluster.cli("device-keys", str(device.id)))
            device.start()
        cluster.start()
        cluster.start_fleet()
        yield from (f"at the first start: {finding}" for finding in run.differences(before, start, end))
        cluster.wait_until_healthy()

        yield from run.obeys(stopped, last_epoch)
        for device in run.devices:
            wait_for("an ack", partial(device.events, "acked", len(device.events())))
            if refused := [e for e in device.events("acked") if e["verdict"] != "saved"]:
                yield f"device {device.id}: {len(refused)} readings were refused, such as {refused[0]}"
        wait_for("a command for the old firmware", partial(unflashed.events, "applied", left_behind))
        if not run.token_is_refused():
            yield "a revoked token is not refused"

        time.sleep(45)  # Logs are sealed, and aggregators hand over the regions that they don't own.
        yield from (f"once it has settled: {finding}" for finding in run.differences(before, start, end))
        yield from (f"{name} has crashed" for name in cluster.crashed())
        cluster.end_nodes(signal.SIGKILL, *cluster.running)
        cluster.wipe("gateway:1", unasked=True)
        cluster.wipe("aggregator:0", unasked=True)
        cluster.start()
        status = cluster.wait_until_healthy()
        time.sleep(30)
        yield from (
            f"after a power cut and two lost disks: {finding}" for finding in run.differences(before, start, end)
        )
        yield from run.lost_acks()
        yield from (f"the status has the loss {loss}" for loss in status["losses"])
        yield from (f"{name} has crashed" for name in cluster.crashed())
