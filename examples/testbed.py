"""Starts `nordlicht up` and Python devices as child processes, for tests."""

import json
import signal
import subprocess
import sys
import time
import urllib.request
from collections.abc import Callable
from datetime import datetime
from http.client import HTTPResponse
from pathlib import Path
from typing import Any, TypeVar

from device import save

T = TypeVar("T")
Json = dict[str, Any]


def wait_for(what: str, probe: Callable[[], T | None], deadline_s: float = 90) -> T:
    """Polls until the probe gives something true. A failed request or command counts as not yet."""
    end, cause = time.monotonic() + deadline_s, None
    while time.monotonic() < end:
        try:
            if found := probe():
                return found
        except (OSError, subprocess.CalledProcessError) as error:
            cause = error
        time.sleep(0.1)
    raise TimeoutError(f"waited {deadline_s} s for {what}") from cause


class Cluster:
    def __init__(self, binary: Path, folder: Path, devices: int) -> None:
        self.binary, self.folder, self.dir, self.devices = binary, folder, folder / "cluster", devices
        self.http = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        self.start()

    def start(self) -> None:
        with (self.folder / "up.log").open("a") as log:
            command = [str(self.binary), "up", "--dir", str(self.dir), "--devices", str(self.devices)]
            self.process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        try:
            wait_for("a controller in every region", lambda: all(r["epoch"] for r in self.status()["regions"]))
            self.api: str = self.status()["api"]
            self.token = self.cli("token", "--role", "analyst").strip()
        except BaseException:
            self.stop()
            raise

    def restart_with_grid(self, entries: str) -> None:
        self.stop()
        fleet = self.dir / "fleet.toml"
        fleet.write_text(fleet.read_text().partition("\n[[grid]]")[0] + "\n" + entries)
        self.start()

    def cli(self, command: str, *arguments: str) -> str:
        line = [str(self.binary), command, *arguments, "--dir", str(self.dir)]
        return subprocess.run(line, check=True, capture_output=True, text=True).stdout

    def status(self) -> Json:
        status: Json = json.loads(self.cli("status", "--json"))
        return status

    def open(self, path: str, api: str | None = None) -> HTTPResponse:
        request = urllib.request.Request((api or self.api) + path)
        request.add_header("Authorization", f"Bearer {self.token}")
        reply: HTTPResponse = self.http.open(request, timeout=10)
        return reply

    def get(self, path: str, api: str | None = None) -> Json:
        with self.open(path, api) as reply:
            return dict(json.load(reply))

    def pages(self, path: str, key: str, start_ms: int, end_ms: int, api: str | None = None) -> list[Json]:
        """Every row of a time range. `path` ends in `?` or `&`."""
        page = self.get(f"{path}from={start_ms}&to={end_ms}", api)
        rows: list[Json] = page[key]
        return rows + self.pages(path, key, page["next"], end_ms, api) if page.get("next") else rows

    def enrol(self, ids: list[int], feeder: int, region: int, action: str = "enrol") -> int:
        """Returns the cluster time, in ms, from which the change holds. The region may be a new one."""
        rows = self.folder / "enrol.csv"
        lines = "".join(f"{device},{feeder},{region},{action}\n" for device in ids)
        rows.write_text("device,feeder,region,action\n" + lines)
        return self.send_enrolment(rows)

    def send_enrolment(self, rows: Path) -> int:
        since = self.cli("enrol", "--force", str(rows)).split()[-1].removesuffix(".")
        return round(datetime.fromisoformat(since).timestamp() * 1000)

    def stop(self) -> None:
        self.process.send_signal(signal.SIGINT)
        self.process.wait()


class DeviceProcess:
    """One `device.py`. Its events gather in a file, over all its boots."""

    def __init__(self, cluster: Cluster, device: int) -> None:
        self.id = device
        self.keys = cluster.folder / f"device-{device}.json"
        self.log = self.keys.with_suffix(".jsonl")
        self.meter = self.keys.with_suffix(".hz")
        self.keys.write_text(cluster.cli("device-keys", str(device)))
        self.measure(50)
        self.start()

    def measure(self, hz: float) -> None:
        save(self.meter, hz)

    def start(self) -> None:
        with self.log.open("a") as log:
            print(json.dumps({"event": "boot"}), file=log, flush=True)
            script = Path(__file__).with_name("device.py")
            self.process = subprocess.Popen([sys.executable, script, self.keys, "--meter", self.meter], stdout=log)

    def events(self, event: str | None = None, since: int = 0, **facts: object) -> list[Json]:
        """The events with these facts, from position `since` in the log on."""
        whole_lines = self.log.read_text().split("\n")[since:-1]
        wanted = facts | ({"event": event} if event else {})
        return [row for row in map(json.loads, whole_lines) if wanted.items() <= row.items()]

    def stop(self) -> None:
        self.process.kill()
        self.process.wait()
