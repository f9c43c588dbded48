"""A real cluster under the simulator's load, whose gateways have little time to spare. It needs four idle cores."""

import contextlib
import json
import multiprocessing
import os
import re
import statistics
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Collection, Iterator
from dataclasses import dataclass
from multiprocessing.sharedctypes import Synchronized
from pathlib import Path

from .cluster import Json
from .deployment import Deployment
from .waiting import wait_for

READINGS_A_SECOND = 5
MOST_TAKEN = 0.85
"""The kernel holds real-time processes up if they take much more."""


@dataclass(frozen=True)
class Rates:
    """Over some seconds."""

    sampled_per_s: float
    acked_share: float
    threads: dict[str, float]
    """By name, the share of the slowed core that the gateways' threads fill."""


@contextlib.contextmanager
def on_cores(cores: Collection[int]) -> Iterator[None]:
    """What this thread starts meanwhile keeps to these cores."""
    before = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores)
    yield
    os.sched_setaffinity(0, before)


def take_core(share: "Synchronized[float]") -> None:
    """Uses a share of its core, in slices so short that the core just looks slower."""
    while True:
        began, used, wanted = time.monotonic(), time.thread_time(), share.value
        time.sleep(0.001)
        for _ in range(10_000):
            if time.thread_time() - used >= wanted * (time.monotonic() - began):
                break


class BusyCluster:
    """The `slowed` nodes have the first core, the other nodes the second, and the simulator and the test the rest."""

    def __init__(
        self, binary: Path, folder: Path, devices: int, feeders: int, gateways: int = 4, slowed: str = "gateway"
    ) -> None:
        self.devices, self.slowed, self.cores = devices, slowed, sorted(os.sched_getaffinity(0))
        self.taken: Synchronized[float] = multiprocessing.Value("d", 0.0)
        taker = multiprocessing.Process(target=take_core, args=(self.taken,), daemon=True)
        taker.start()
        os.sched_setaffinity(taker.pid or 0, self.cores[:1])
        os.sched_setscheduler(taker.pid or 0, os.SCHED_FIFO, os.sched_param(1))
        nodes = f"gateways = {gateways}, aggregators = 2, controllers = 2, relays = 2, coordinators = 3"
        fleet = f"devices = {devices}, feeders = {feeders}, regions = 3"
        scenario = f"seed = 1\nduration_s = 1\ncluster = {{ {nodes} }}\nfleet = {{ {fleet} }}\n"
        self.cluster = Deployment.founded(binary, folder, scenario)
        os.sched_setaffinity(0, self.cores[2:])
        self.start(*self.cluster.nodes)
        self.live: Json = {}
        """The simulator's last word."""
        self.start_fleet()
        wait_for("the fleet", lambda: self.live and self.live["attached"] == devices)
        self.cluster.wait_until_healthy()

    def start(self, *names: str) -> None:
        for name in names:
            with on_cores(self.cores[:1] if name.startswith(self.slowed) else self.cores[1:2]):
                self.cluster.start_nodes(name)

    def start_fleet(self) -> None:
        plan = {"spare_cores": [], "max_threads": len(self.cores) - 2}
        events = self.cluster.start_fleet(plan, subprocess.PIPE).stdout or ()

        def listen() -> None:
            for event in map(json.loads, events):
                if isinstance(event, dict) and "live" in event:
                    self.live = event["live"]

        threading.Thread(target=listen, daemon=True).start()

    def held_s(self) -> float:
        """How many seconds of unacked readings a device has, on average."""
        return float(self.live["unacked"] / self.devices / READINGS_A_SECOND)

    def metric(self, name: str) -> dict[str, float]:
        """By node."""
        with self.cluster.open("/metrics") as reply:
            text = reply.read().decode()
        lines = re.findall(rf'^nordlicht_{name}\{{[^}}]*node="([^"]+)"[^}}]*\}} (\S+)', text, re.M)
        return {node: float(value) for node, value in lines}

    def rates(self, seconds: float) -> Rates:
        def totals() -> Counter[str]:
            total = Counter({key: self.live[key] for key in ("sampled", "acked")})
            gateways = [it.pid for name, it in self.cluster.running.items() if name.startswith(self.slowed)]
            for task in (task for pid in gateways for task in Path(f"/proc/{pid}/task").iterdir()):
                with contextlib.suppress(OSError):
                    total[(task / "comm").read_text().strip()] += int((task / "schedstat").read_text().split()[0])
            return total

        before, began = totals(), time.monotonic()
        time.sleep(seconds)
        grown, seconds = totals() - before, time.monotonic() - began
        sampled, acked = grown.pop("sampled", 0), grown.pop("acked", 0)
        threads = {name: ns / 1e9 / seconds / (1 - self.taken.value) for name, ns in grown.most_common()}
        return Rates(sampled / seconds, acked / max(sampled, 1), threads)

    def load(self) -> float:
        """The share of the slowed core that the gateways fill in calm. Sealing comes and goes, and is left out."""
        samples = [self.rates(1.2).threads for _ in range(5)]
        return statistics.median(sum(it.values()) - it.get("sealed", 0) for it in samples)

    def slow_down_to(self, wanted: float) -> float:
        """Slows the core until the gateways have about this load. Returns the load that they have.

        A slower core makes for larger batches, which cost less, so it takes several steps.
        """
        for _ in range(12):
            if abs((load := self.load()) - wanted) < 0.03 and self.held_s() < 2:
                break
            self.taken.value = min(max(0, 1 - (1 - self.taken.value) * min(load, 1) / wanted), MOST_TAKEN)
        return load
