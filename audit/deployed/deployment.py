"""A cluster's folder, and the processes that run from it."""

import json
import shutil
import signal
import subprocess
import time
import tomllib
import urllib.request
from pathlib import Path

from testbed import Cluster, Json, wait_for

ROLES = ("coordinator", "gateway", "relay", "controller", "aggregator")


class Deployment(Cluster):
    """A brief drill founds it, since only a drill can give it a past. Its simulated fleet then runs on as the load."""

    def __init__(self, binary: Path, folder: Path, scenario: str) -> None:
        self.binary, self.folder, self.dir = binary, folder, folder / "founding" / "cluster"
        self.http = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        self.simulator: subprocess.Popen[bytes] | None = None
        (folder / "founding.toml").write_text(scenario)
        drill = [str(binary), "drill", str(folder / "founding.toml"), "--out", str(self.dir.parent), "--keep-data"]
        with (folder / "founding.log").open("w") as log:
            subprocess.run(drill, stdout=log, stderr=log, check=False)
        self.nodes: dict[str, Json] = {
            n["id"]: n for n in tomllib.loads((self.dir / "cluster.toml").read_text())["node"]
        }
        self.apis = {name: f"http://{self.nodes[name]['public']}" for name in self.named("aggregator")}
        self.api = self.apis["aggregator:0"]
        self.token = self.cli("token", "--role", "admin").strip()

    def named(self, role: str) -> list[str]:
        return [name for name in self.nodes if name.startswith(role)]

    def home(self, name: str) -> Path:
        return self.dir / "nodes" / name.replace(":", "-")

    def start(self) -> None:
        for role in ROLES:
            self.start_nodes(*self.named(role))

    def start_nodes(self, *names: str) -> None:
        for name in names:
            command = [str(self.binary), name.partition(":")[0], "--config", str(self.home(name) / "node.toml")]
            with (self.folder / f"{self.home(name).name}.log").open("a") as log:
                self.running[name] = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def end_nodes(self, how: signal.Signals, *names: str) -> None:
        for name in names:
            self.running[name].send_signal(how)
        for name in names:
            self.running.pop(name).wait()

    def wipe(self, name: str) -> None:
        shutil.rmtree(self.home(name) / "data")

    def crashed(self) -> list[str]:
        return [name for name, process in self.running.items() if process.poll() is not None]

    def start_fleet(self) -> None:
        wait_for("the nodes", lambda: all(node["state"] == "up" for node in self.status()["nodes"]))
        plan = json.loads((self.dir / "simulator.json").read_text()) | {"endless": True, "record": None}
        (self.dir / "endless.json").write_text(json.dumps(plan))
        command = [str(self.binary), "simulate", "--plan", str(self.dir / "endless.json")]
        with (self.folder / "simulator.log").open("a") as log:
            self.simulator = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=log)
        assert self.simulator.stdin
        self.simulator.stdin.write(b'{"start":{"zero_us":%d}}\n' % (time.monotonic_ns() // 1000))
        self.simulator.stdin.flush()

    def wait_until_healthy(self) -> Json:
        def probe() -> Json | None:
            status = self.status()
            up = {f"{n['role']}:{n['id']}": n["pid"] for n in status["nodes"] if n["state"] == "up"}
            ours = all(up.get(name) == process.pid for name, process in self.running.items())
            return status if ours and not status["one_copy"] else None

        return wait_for("a healthy cluster", probe)

    def stop(self) -> None:
        if self.simulator:
            self.simulator.kill()
            self.simulator.wait()
        self.end_nodes(signal.SIGKILL, *self.running)
