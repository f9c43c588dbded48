"""Kills and pauses the nodes of `nordlicht up` under its simulated fleet, while the clients work.

The Python devices have a feeder to themselves, so every one of its aggregates can be checked exactly.
"""

import os
import random
import shutil
import signal
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

from harness import Demo, DeviceProcess, Json, wait_for

from .orders import BRIEF_ORDER, BRIEF_S, RESTLESS, Operator, RestlessOperator
from .reader import Journal, Reader

REGION, SPEAKING, SILENT = 0, list(range(900_000, 900_006)), 900_006
STUCK, WITNESS = SPEAKING[2], 900_007
"""One meter of the feeder is far off. The witness is in the restless operator's region."""


class Play:
    def __init__(self, cluster: Demo, journal: Journal) -> None:
        self.cluster, self.journal = cluster, journal
        self.feeder = len(self.placement())
        self.devices: list[DeviceProcess] = []

    def placement(self) -> list[Json]:
        return list(self.cluster.get("/v1/placement")["feeders"])

    def enrol(self, ids: list[int], action: str = "enrol") -> None:
        from_ms = self.cluster.enrol(ids, self.feeder, REGION, action)
        self.journal.write("enrolment", from_ms=from_ms, change=len(ids) if action == "enrol" else -len(ids))

    def healthy_nodes(self) -> list[Json]:
        """Waits until every node runs, as a child of our own `up`, and every feeder has two copies."""

        def probe() -> list[Json] | None:
            status = self.cluster.status()
            nodes: list[Json] = status["nodes"]
            ours = f"PPid:\t{self.cluster.process.pid}\n"
            up = all(n["state"] == "up" and ours in Path(f"/proc/{n['pid']}/status").read_text() for n in nodes)
            return nodes if up and not status["one_copy"] else None

        return wait_for("a healthy cluster", probe)

    def strike(self, do: str, *choices: Callable[[Json], bool], meanwhile: Callable[[], None] = lambda: None) -> None:
        """`up` restarts a killed node by itself."""
        victims = [node for node in self.healthy_nodes() if any(chosen(node) for chosen in choices)]
        self.journal.write("fault", do=do, nodes=[f"{n['role']}:{n['id']}" for n in victims])
        try:
            for node in victims:
                os.kill(node["pid"], signal.SIGKILL if do == "kill" else signal.SIGSTOP)
            meanwhile()
            time.sleep(3)
        finally:
            for node in victims if do == "pause" else []:
                os.kill(node["pid"], signal.SIGCONT)
        self.healthy_nodes()
        time.sleep(2)
        self.journal.write("healed")

    def faults(self, seed: int) -> None:
        def gateway(duty: str) -> Callable[[Json], bool]:
            return lambda node: node["role"] == "gateway" and node["id"] == self.placement()[self.feeder][duty]

        def first(role: str) -> Callable[[Json], bool]:
            return lambda node: node["role"] == role and node["id"] == seed % 2

        def controller(node: Json) -> bool:
            return node["role"] == "controller" and REGION in node["regions"]

        def leader(node: Json) -> bool:
            return bool(node["leader"])

        def spare_aggregator(node: Json) -> bool:
            """Not the one that the subcommands ask first."""
            return node["role"] == "aggregator" and bool(node["id"])

        def reboot() -> None:
            device = self.devices[1]
            device.stop()
            booted = len(device.events())
            device.start()
            wait_for("a command after the reboot", lambda: device.events("applied", since=booted))

        def brief_setpoint() -> None:
            self.journal.write("setpoint asked")
            self.cluster.cli("setpoint", str(REGION), "--activation", str(BRIEF_ORDER / 1000), "--for-s", str(BRIEF_S))
            self.journal.write("setpoint given")
            self.strike("kill", controller)

        def emergency_stop() -> None:
            self.cluster.cli("emergency-stop")
            self.journal.write("stopped")
            self.strike("kill", controller, leader)
            self.journal.write("resuming")
            self.cluster.cli("resume")
            time.sleep(2)

        steps: list[Callable[[], None]] = [
            lambda: self.strike("kill", gateway("owner"), controller),
            lambda: self.strike("kill", first("aggregator"), first("relay"), leader),
            lambda: self.strike("pause", gateway("owner"), leader),
            lambda: self.strike("pause", gateway("copy"), controller, first("relay")),
            lambda: self.strike("pause", spare_aggregator, meanwhile=lambda: self.enrol([SILENT])),
            lambda: self.strike("kill", lambda _: True),
            lambda: self.enrol([SPEAKING[-1]], "revoke"),
            reboot,
            brief_setpoint,
            emergency_stop,
        ]
        random.Random(seed).shuffle(steps)
        for step in steps:
            step()

    def read_back(self, apis: list[str], operator: Operator) -> None:
        """Waits for the backlog, and then asks every aggregator for everything."""
        witness = self.devices[0]
        start, end = witness.events("sampled")[0]["time"], witness.events("sampled")[-1]["time"]
        start, end = start // 1000 * 1000, end // 1000 * 1000

        def drained(device: DeviceProcess) -> bool:
            events = device.events()
            boot = max(at for at, event in enumerate(events) if event["event"] == "boot")
            taken = {e["time"] for e in events[boot:] if e["event"] == "sampled" and e["time"] < end}
            return taken <= {e["time"] for e in events if e["event"] == "acked"}

        wait_for("the devices' backlog", lambda: all(map(drained, self.devices)), deadline_s=30)
        time.sleep(10)  # The simulated fleet has a backlog too, and regions are compared with their feeders.
        members = ",".join(str(f["feeder"]) for f in self.placement() if f["region"] == REGION)
        for api in apis:
            asked = {
                "feeders": (f"/v1/feeders/windows?ids={members}&", "windows"),
                "region": (f"/v1/regions/windows?ids={REGION}&", "windows"),
                "seconds": (f"/v1/regions/windows?ids={REGION}&step=1s&", "windows"),
            } | {str(device): (f"/v1/devices/{device}/readings?", "readings") for device in SPEAKING}
            found = {name: self.cluster.pages(path, key, start, end, api) for name, (path, key) in asked.items()}
            found["log"] = [
                self.cluster.get(f"/v1/commands?region={REGION}&from={at}&to={at + 1000}", api) | {"from": at}
                for at in range(start, end, 1000)
            ]
            self.journal.write("afterwards", api=api, feeder=self.feeder, start=start, end=end, **found)
        operator.export(self.feeder, start, end)
        operator.look_back()


def play(binary: Path, out: Path, seed: int) -> None:
    with ExitStack() as stack:
        cluster = Demo(binary, out, devices=6_000)
        stack.callback(shutil.rmtree, cluster.dir / "nodes")
        stack.callback(cluster.stop)
        run = Play(cluster, Journal(out / "api.jsonl"))
        run.enrol(SPEAKING)
        for number in SPEAKING:
            run.devices.append(DeviceProcess(cluster, number))
            stack.callback(run.devices[-1].stop)
        run.devices[SPEAKING.index(STUCK)].measure(55)
        cluster.enrol([WITNESS], feeder=RESTLESS, region=RESTLESS)
        stack.callback(DeviceProcess(cluster, WITNESS).stop)
        wait_for("acks", lambda: all(device.events("acked", verdict="saved") for device in run.devices))
        apis = [f"http://{node['public']}" for node in run.healthy_nodes() if node["role"] == "aggregator"]
        for api in apis:
            stack.callback(Reader(cluster, api, run.journal, run.feeder, SPEAKING[0]).stop)
        operator = Operator(cluster, run.journal, apis)
        operator.give_orders()
        operator.revoke()
        restless = RestlessOperator(operator)
        stack.callback(restless.stop)
        run.faults(seed)
        restless.stop()
        operator.give_orders()
        run.read_back(apis, operator)
