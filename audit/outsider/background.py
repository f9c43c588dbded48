"""The product's simulator drives the feeders that aren't mine. Its plan follows the one that `nordlicht up` writes."""

import json
import subprocess
import time
import tomllib
from typing import Any

from . import wire
from .cluster import Cluster
from .network import IP, NODES, PUBLIC_PORT, ROLES
from .world import FEEDERS, MY_FEEDERS, REGIONS, SECOND


class Background:
    def __init__(self, cluster: Cluster) -> None:
        self.c = cluster
        self.simulator: subprocess.Popen[bytes] | None = None

    def keys(self) -> dict[str, Any]:
        flash = json.loads(self.c.cli("device-keys", "0"))
        homes = (self.c.home(next(n for n in self.c.members if n.startswith(role))) for role in ("gateway", "relay"))
        gateway, relay = (tomllib.loads((home / "secrets.toml").read_text()) for home in homes)
        masters = [(gateway["telemetry_key"], relay["control_key"])]
        if "next_master_key" in gateway:
            masters.append((gateway["next_master_key"], relay["next_master_key"]))
        return {
            "masters": [[list(bytes.fromhex(key)) for key in pair] for pair in masters],
            "command": list(bytes.fromhex(flash["command_public_key"])),
            "root": list(bytes.fromhex(flash["root_public_key"])),
            "key_list": wire.number(bytes.fromhex(flash["key_list"])[:2]),
        }

    def start(self) -> None:
        feeders = [
            {"first_device": sum(self.c.sizes[:n]), "devices": size, "direct": 0, "links": "home"}
            for n, size in enumerate(self.c.sizes)
        ]
        meter = {"step_mhz": 1.0, "noise_mhz": 5.0, "bias_mhz": 0.0, "average_ms": 0, "update_ms": 0}
        fleet = {
            "seed": 1,
            "devices": sum(self.c.sizes),
            "regions": REGIONS,
            "feeders": feeders,
            "mix": [0.25, 0.2, 0.2, 0.35],
            "battery_wh": 9000.0,
            "batches": False,
        }
        fleet |= {"meters": [[1.0, meter]], "ids": "consecutive", "duplicate": 0.0, "reorder": 0.0}
        swing = {"at": 1.0, "until": 5.0, "zones": [REGIONS - 1], "shape": {"swing": {"hz": -0.2, "period_s": 4.0}}}
        scenario: dict[str, Any] = {
            "seed": 1,
            "duration_s": 20.0,
            "retention_s": None,
            "repair_after_s": None,
            "history": None,
            "faults": [],
        }
        scenario |= {
            "cluster": {f"{role}s": n for role, n in ROLES.items()} | {"sites": 3, "site_rtt_ms": 0.0},
            "fleet": fleet,
        }
        scenario |= {"grid": {"regions": REGIONS, "parts": [], "entries": [swing]}}
        plan = {"scenario": scenario, "endless": True, "index": 0, "host": "local", "max_threads": 1, "record": None}
        plan |= {"feeders": [f for f in range(FEEDERS) if f not in MY_FEEDERS], "flash": str(self.c.folder / "flash")}
        plan |= {"relays": [f"{IP[node]}:{PUBLIC_PORT}" for node in NODES if node.startswith("relay")]}
        plan |= {"keys": self.keys()}
        (self.c.folder / "simulator.json").write_text(json.dumps(plan))
        with (self.c.folder / "simulator.log").open("a") as log:
            command = [str(self.c.binary), "simulate", "--plan", str(self.c.folder / "simulator.json")]
            self.simulator = subprocess.Popen(
                command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=log, bufsize=0
            )
        assert self.simulator.stdin
        self.simulator.stdin.write(b'{"start":{"zero_us":%d}}\n' % (time.monotonic_ns() // 1000 + 2 * SECOND))

    def stop(self) -> None:
        if self.simulator:
            self.c.fact(
                "alive", self.simulator.poll() is None, f"the simulator's exit code so far is {self.simulator.poll()}"
            )
            self.simulator.kill()
            self.simulator.wait()
            self.simulator = None
