"""The product's simulator drives the feeders that aren't mine. Its plan follows the one that `nordlicht up` writes."""

import json
import subprocess
import time
import tomllib
from typing import Any

from . import wire
from .cluster import Cluster
from .network import IP, NODES, PUBLIC_PORT, ROLES
from .world import CROWDED, FEEDERS, REGIONS, SECOND, Grid, now


class Background:
    def __init__(self, cluster: Cluster, grid: Grid) -> None:
        self.c, self.grid = cluster, grid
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

    def frequency(self) -> tuple[int, float, list[dict[str, Any]]]:
        """When its grid begins, after how many seconds that repeats, and its entries."""
        if not self.c.setup.crowd:
            swing = {"swing": {"hz": -0.2, "period_s": 4.0}}
            return now() + 2 * SECOND, 20.0, [{"at": 1.0, "until": 5.0, "zones": [CROWDED], "shape": swing}]
        times, levels = self.grid.times[CROWDED], self.grid.levels[CROWDED]
        steps = [
            ((t - times[0]) / SECOND, {"step": {"hz": 50 + mhz / 1000}}) for t, mhz in zip(times, levels, strict=True)
        ]
        return times[0], steps[-1][0], [{"at": at, "until": None, "zones": [CROWDED], "shape": it} for at, it in steps]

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
            "clears_marks": False,
        }
        fleet |= {"meters": [[1.0, meter]], "ids": "consecutive", "duplicate": 0.0, "reorder": 0.0}
        zero, duration_s, entries = self.frequency()
        scenario: dict[str, Any] = {
            "seed": 1,
            "duration_s": duration_s,
            "retention_s": None,
            "repair_after_s": None,
            "history": None,
            "faults": [],
        }
        scenario |= {
            "cluster": {f"{role}s": n for role, n in ROLES.items()} | {"sites": 3, "site_rtt_ms": 0.0},
            "fleet": fleet,
        }
        scenario |= {"grid": {"regions": REGIONS, "parts": [], "entries": entries}}
        plan = {"scenario": scenario, "endless": True, "index": 0, "host": "local", "max_threads": 1, "record": None}
        driven = range(CROWDED + REGIONS * self.c.setup.crowd, FEEDERS, REGIONS)
        plan |= {"feeders": list(driven), "flash": str(self.c.folder / "flash")}
        plan |= {"relays": [f"{IP[node]}:{PUBLIC_PORT}" for node in NODES if node.startswith("relay")]}
        plan |= {"keys": self.keys()}
        (self.c.folder / "simulator.json").write_text(json.dumps(plan))
        with (self.c.folder / "simulator.log").open("a") as log:
            command = [str(self.c.binary), "simulate", "--plan", str(self.c.folder / "simulator.json")]
            self.simulator = subprocess.Popen(
                command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=log, bufsize=0
            )
        assert self.simulator.stdin
        self.simulator.stdin.write(b'{"start":{"zero_us":%d}}\n' % (time.monotonic_ns() // 1000 - now() + zero))

    def stop(self) -> None:
        if self.simulator:
            self.c.fact(
                "alive", self.simulator.poll() is None, f"the simulator's exit code so far is {self.simulator.poll()}"
            )
            self.simulator.kill()
            self.simulator.wait()
            self.simulator = None
