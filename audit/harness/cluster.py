"""A cluster as its operator sees it: the command line and the HTTP API."""

import json
import signal
import subprocess
import urllib.error
import urllib.request
from collections.abc import Iterable
from datetime import datetime
from http.client import HTTPResponse
from pathlib import Path
from typing import Any

from .waiting import wait_for

Json = dict[str, Any]


class Cluster:
    """A subclass runs the nodes, and sets `api` and `token`."""

    api: str
    token: str

    def __init__(self, binary: Path, folder: Path, home: str = "cluster") -> None:
        self.binary, self.folder, self.dir = binary, folder, folder / home
        self.http = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def cli(self, command: str, *arguments: str) -> str:
        line = [str(self.binary), command, *arguments, "--dir", str(self.dir)]
        return subprocess.run(line, check=True, capture_output=True, text=True).stdout

    def order(self, *words: str) -> None:
        """Gives it until it succeeds."""
        try:
            wait_for(" ".join(words), lambda: self.cli(*words) is not None, 60)
        except TimeoutError as error:
            cause = error.__cause__
            if isinstance(cause, subprocess.CalledProcessError) and "Usage:" in cause.stderr:
                raise cause from None
            raise TimeoutError(f"{error}: {getattr(cause, 'stderr', cause)}") from error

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

    def post(self, path: str, headers: dict[str, str], api: str | None = None) -> int | None:
        """Sends an order without a body. Returns the reply's status, or None if there was no reply."""
        headers = {"Authorization": f"Bearer {self.token}", **headers}
        try:
            with self.http.open(urllib.request.Request((api or self.api) + path, b"", headers), timeout=10) as reply:
                return int(reply.status)
        except urllib.error.HTTPError as error:
            return error.code
        except OSError:
            return None

    def pages(self, path: str, key: str, start_ms: int, end_ms: int, api: str | None = None) -> list[Json]:
        """Every row of a time range. `path` ends in `?` or `&`."""
        page = self.get(f"{path}from={start_ms}&to={end_ms}", api)
        rows: list[Json] = page[key]
        return rows + self.pages(path, key, page["next"], end_ms, api) if page.get("next") else rows

    def lease_holder(self) -> str:
        """The controller of region 0, once it has one."""
        [number] = wait_for("a controller", lambda: {self.get("/v1/regions/0")["controller"]} - {None})
        return f"controller:{number}"

    def enrolment(self, rows: Iterable[str]) -> Path:
        """A file of rows of device, feeder, region and action."""
        (file := self.folder / "enrol.csv").write_text("\n".join(["device,feeder,region,action", *rows, ""]))
        return file

    def enrol(self, ids: list[int], feeder: int, region: int, action: str = "enrol") -> int:
        """Returns the cluster time, in ms, from which the change holds. The region may be a new one."""
        return self.send_enrolment(self.enrolment(f"{device},{feeder},{region},{action}" for device in ids))

    def send_enrolment(self, rows: Path) -> int:
        since = self.cli("enrol", "--force", str(rows)).split()[-1].removesuffix(".")
        return round(datetime.fromisoformat(since).timestamp() * 1000)

    def enrol_rows(self, rows: Iterable[str]) -> None:
        """Tries until it succeeds."""
        self.order("enrol", "--force", str(self.enrolment(rows)))


class Demo(Cluster):
    """The cluster and the simulated fleet of `nordlicht up`."""

    def __init__(self, binary: Path, folder: Path, devices: int) -> None:
        super().__init__(binary, folder)
        self.devices = devices
        self.start()

    def start(self) -> None:
        with (self.folder / "up.log").open("a") as log:
            command = [str(self.binary), "up", "--dir", str(self.dir), "--devices", str(self.devices)]
            self.process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        try:
            wait_for("a controller in every region", lambda: all(r["epoch"] for r in self.status()["regions"]))
            self.api = self.status()["api"]
            self.token = self.cli("token", "--role", "analyst").strip()
        except BaseException:
            self.stop()
            raise

    def restart_with_grid(self, entries: str) -> None:
        self.stop()
        fleet = self.dir / "fleet.toml"
        fleet.write_text(fleet.read_text().partition("\n[[grid]]")[0] + "\n" + entries)
        self.start()

    def stop(self) -> None:
        self.process.send_signal(signal.SIGINT)
        self.process.wait()
