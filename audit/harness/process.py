"""The Python device as a process of its own, with its flash on disk."""

import json
import subprocess
import sys
from pathlib import Path

from device import save

from .cluster import Cluster, Json
from .home_firewall import GROUP

FIRMWARE = Path(__file__).resolve().parents[2] / "examples" / "device.py"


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
            command = [sys.executable, str(FIRMWARE), str(self.keys), "--meter", str(self.meter)]
            self.process = subprocess.Popen(command, stdout=log, group=GROUP)

    def events(self, event: str | None = None, since: int = 0, **facts: object) -> list[Json]:
        """The events with these facts, from position `since` in the log on."""
        whole_lines = self.log.read_text().split("\n")[since:-1]
        wanted = facts | ({"event": event} if event else {})
        return [row for row in map(json.loads, whole_lines) if wanted.items() <= row.items()]

    def stop(self) -> None:
        self.process.kill()
        self.process.wait()
