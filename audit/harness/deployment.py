"""A cluster whose nodes a test starts and ends one by one."""

import itertools
import json
import os
import shutil
import signal
import subprocess
import time
import tomllib
from collections import defaultdict
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Self

from device import save

from .cluster import Cluster, Json
from .waiting import wait_for

ROLES = {"coordinator": 3, "gateway": 3, "relay": 2, "controller": 2, "aggregator": 2}
"""In the order of their start, with the number of nodes that `Deployment.init` gives each."""

PUBLIC = ("gateway", "relay", "aggregator")

Sites = Mapping[str, Sequence[int]]
"""For a role, the site of each of its nodes."""


class Deployment(Cluster):
    """Make one with `init` or `founded`, and then `start` it."""

    def __init__(self, binary: Path, folder: Path, home: str) -> None:
        super().__init__(binary, folder, home)
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        self.environments: defaultdict[str, dict[str, str]] = defaultdict(dict)
        """Further variables, for a node's next start."""
        self.simulator: subprocess.Popen[bytes] | None = None

    @classmethod
    def init(
        cls,
        binary: Path,
        folder: Path,
        sizes: list[int],
        regions: int = 1,
        drill: bool = False,
        tables: str = "",
        sites: Sites | None = None,
    ) -> Self:
        """From `nordlicht init`, for a network namespace of its own, where every port is free.

        Devices are numbered through the feeders, which are dealt out to the regions. Node N of each role is in site N,
        which is 127.0.N+1.0/24, and has an address of its own there. Devices and operators have 127.0.0.1.
        `sites` replaces that for some roles.
        """
        cluster, ports = cls(binary, folder, "cluster"), itertools.count(12_000)
        text = f"drill = {str(drill).lower()}\n[fleet]\nregions = {regions}\nfeeders = {len(sizes)}\nsizes = {sizes}\n"
        text += tables
        for place, (role, count) in enumerate(ROLES.items(), 1):
            homes = list((sites or {}).get(role, range(count)))
            for number, site in enumerate(homes):
                text += f'[[node]]\nid = "{role}:{number}"\nsite = "site-{site}"\n'
                host = f"127.0.{site + 1}.{place + 40 * homes[:number].count(site)}"
                for end in ["peer"] + ["public"] * (role in PUBLIC):
                    text += f'{end} = "{host}:{next(ports)}"\n'
        (folder / "cluster.toml").write_text(text)
        cluster.cli("init", str(folder / "cluster.toml"))
        return cluster.described_by(folder / "cluster.toml")

    @classmethod
    def founded(cls, binary: Path, folder: Path, scenario: str) -> Self:
        """By a brief drill, since only a drill can give it a past. Its simulated fleet can run on as the load."""
        cluster = cls(binary, folder, "founding/cluster")
        (folder / "founding.toml").write_text(scenario)
        drill = [str(binary), "drill", str(folder / "founding.toml"), "--out", str(cluster.dir.parent), "--keep-data"]
        with (folder / "founding.log").open("w") as log:
            subprocess.run(drill, stdout=log, stderr=log, check=False)
        return cluster.described_by(cluster.dir / "cluster.toml")

    def described_by(self, file: Path) -> Self:
        self.nodes: dict[str, Json] = {node["id"]: node for node in tomllib.loads(file.read_text())["node"]}
        self.apis = {name: f"http://{self.nodes[name]['public']}" for name in self.named("aggregator")}
        self.api = self.apis["aggregator:0"]
        self.token = self.cli("token", "--role", "admin").strip()
        return self

    def host(self, name: str) -> str:
        return str(self.nodes[name]["peer"].rpartition(":")[0])

    def port(self, name: str) -> int:
        """The one for devices."""
        return int(self.nodes[name]["public"].rpartition(":")[2])

    def gateway_ports(self) -> set[int]:
        return {self.port(name) for name in self.named("gateway")}

    def set_wall_clocks(self, minutes: int) -> None:
        """From the true time. Only a cluster for drills heeds it."""
        for name in self.nodes:
            (folder := self.home(name) / "drill").mkdir(exist_ok=True)
            save(folder / "faults.json", json.dumps({"wall_step_us": minutes * 60_000_000}))

    def named(self, role: str) -> list[str]:
        return [name for name in self.nodes if name.startswith(role)]

    def home(self, name: str) -> Path:
        return self.dir / "nodes" / name.replace(":", "-")

    def log_of(self, name: str) -> Path:
        return self.folder / f"{self.home(name).name}.log"

    def start(self) -> None:
        for role in ROLES:
            self.start_nodes(*self.named(role))

    def start_nodes(self, *names: str) -> None:
        for name in names:
            command = [str(self.binary), name.partition(":")[0], "--config", str(self.home(name) / "node.toml")]
            env = os.environ | self.environments[name]
            with self.log_of(name).open("a") as log:
                self.running[name] = subprocess.Popen(
                    command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=env
                )

    def end_nodes(self, how: signal.Signals, *names: str) -> None:
        for name in names:
            self.running[name].send_signal(how)
        for name in names:
            self.running.pop(name).wait()

    def wipe(self, name: str, unasked: bool = False) -> None:
        """The node's disk is lost for good, and the operator says so, unless the node has to rejoin `unasked`."""
        shutil.rmtree(self.home(name) / "data")
        if not unasked and name.startswith(("gateway", "aggregator")):
            self.use_disk(name)

    def use_disk(self, *names: str) -> None:
        """The operator gives up these nodes' former data folders for the present ones."""
        for name in names:
            (data := self.home(name) / "data").mkdir(exist_ok=True)
            (data / "use-this-disk").touch()

    def use_all_disks(self) -> None:
        self.use_disk(*self.named("gateway"), *self.named("aggregator"))

    def waiting(self) -> dict[str, str]:
        """Why each node waits that runs and gets no work."""
        return {f"{it['role']}:{it['id']}": it["waits"] for it in self.status()["nodes"] if it.get("waits")}

    def crashed(self) -> list[str]:
        return [name for name, process in self.running.items() if process.poll() is not None]

    def start_fleet(self, changes: Json | None = None, events: int = subprocess.DEVNULL) -> subprocess.Popen[bytes]:
        """The simulator, with these `changes` to its plan."""
        wait_for("the nodes", lambda: all(node["state"] == "up" for node in self.status()["nodes"]))
        plan = json.loads((self.dir / "simulator.json").read_text()) | {"endless": True, "record": None}
        (self.dir / "endless.json").write_text(json.dumps(plan | (changes or {})))
        command = [str(self.binary), "simulate", "--plan", str(self.dir / "endless.json")]
        with (self.folder / "simulator.log").open("a") as log:
            self.simulator = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=events, stderr=log)
        assert self.simulator.stdin
        self.simulator.stdin.write(b'{"start":{"zero_us":%d}}\n' % (time.monotonic_ns() // 1000))
        self.simulator.stdin.flush()
        return self.simulator

    def wait_until_healthy(self) -> Json:
        def probe() -> Json | None:
            status = self.status()
            up = {f"{n['role']}:{n['id']}": n["pid"] for n in status["nodes"] if n["state"] == "up"}
            ours = all(up.get(name) == process.pid for name, process in self.running.items())
            return status if ours and not status["one_copy"] else None

        return wait_for("a healthy cluster", probe)

    def stop_fleet(self) -> None:
        if self.simulator:
            self.simulator.kill()
            self.simulator.wait()

    def stop(self) -> None:
        self.stop_fleet()
        self.end_nodes(signal.SIGKILL, *self.running)
