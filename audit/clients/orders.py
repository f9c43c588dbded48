"""An operator, who gives orders before the faults and looks for them afterwards."""

import csv
import json
import subprocess
import threading
import urllib.error
import urllib.request
from datetime import datetime
from http.client import HTTPException
from pathlib import Path

from device import clock
from harness import Cluster, Json

from .reader import Journal

DISARMED, MANUAL, SETPOINT = 1, 2, -0.25
BRIEF_ORDER, BRIEF_S = 437, 3
RESTLESS = 3


def exported_readings(path: Path) -> list[tuple[int, int, int]]:
    with path.open(newline="") as file:
        return [
            (int(row["device"]), round(datetime.fromisoformat(row["time"]).timestamp() * 1000), int(row["power_w"]))
            for row in csv.DictReader(file)
        ]


class Operator:
    def __init__(self, cluster: Cluster, journal: Journal, apis: list[str]) -> None:
        self.cluster, self.journal, self.apis = cluster, journal, apis
        roles = {"operator": "operator", "viewer": "viewer", "revoked": "operator"}
        self.tokens = {who: cluster.cli("token", "--role", role).strip() for who, role in roles.items()}

    def post(self, api: str, who: str, path: str, body: Json | None = None, key: str = "", wait_s: int = 10) -> int:
        """By default the path is the idempotency key, so that each order is a retry after its first sending."""
        headers = {"Content-Type": "application/json", "Idempotency-Key": key or path}
        if who in self.tokens:
            headers["Authorization"] = f"Bearer {self.tokens[who]}"
        request = urllib.request.Request(api + path, json.dumps(body).encode() if body else b"", headers)
        try:
            with self.cluster.http.open(request, timeout=wait_s) as reply:
                return int(reply.status)
        except urllib.error.HTTPError as error:
            return error.code

    def give_orders(self) -> None:
        orders: dict[str, Json | None] = {
            f"/v1/regions/{DISARMED}/disarm": None,
            f"/v1/regions/{MANUAL}/setpoint": {"activation": SETPOINT, "for_s": 3600},
        }
        for api in self.apis:
            for path, body in orders.items():
                self.journal.write("order", api=api, path=path, status=self.post(api, "operator", path, body))

    def revoke(self) -> None:
        self.cluster.cli("revoke-token", self.tokens["revoked"])

    def audit_log(self, api: str, after: int = 0) -> list[str]:
        page = self.cluster.get(f"/v1/audit?after={after}", api)
        orders = [entry["order"] for entry in page["entries"]]
        return orders + self.audit_log(api, page["entries"][-1]["number"]) if page["next"] else orders

    def look_back(self) -> None:
        for api in self.apis:
            self.journal.write(
                "operated",
                api=api,
                regions=self.cluster.get("/v1/regions", api)["regions"],
                log=self.audit_log(api),
                refusals={
                    who: self.post(api, who, f"/v1/regions/{DISARMED}/arm") for who in ("nobody", "viewer", "revoked")
                },
            )

    def export(self, feeder: int, start: int, end: int) -> None:
        path = self.cluster.folder / "export.csv"
        span = "--from", str(start), "--to", str(end), "--feeder", str(feeder)
        command = [str(self.cluster.binary), "export", "readings", "--dir", str(self.cluster.dir), *span]
        subprocess.run([*command, "--out", str(path)], check=True, capture_output=True)
        self.journal.write("export", rows=exported_readings(path))


class RestlessOperator:
    """Orders ever higher setpoints throughout the faults, at each aggregator in turn, and gives up on slow ones."""

    def __init__(self, operator: Operator) -> None:
        self.operator, self.done = operator, threading.Event()
        self.thread = threading.Thread(target=self.work)
        self.thread.start()

    def work(self) -> None:
        apis, path = self.operator.apis, f"/v1/regions/{RESTLESS}/setpoint"
        for number, value in enumerate(value for value in range(-999, 1000) if value):
            if self.done.wait(0.15):
                return
            asked_us, body = clock(), {"activation": value / 1000, "for_s": 3600}
            try:
                status = self.operator.post(apis[number % len(apis)], "operator", path, body, f"restless {value}", 1)
            except (OSError, HTTPException):
                status = None
            self.operator.journal.write("restless", value=value, asked_us=asked_us, status=status)

    def stop(self) -> None:
        self.done.set()
        self.thread.join()
