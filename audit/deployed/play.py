"""Seven aggregators own six regions in three sites. Their owners are paused, killed, drained and replaced."""

import json
import random
import signal
import subprocess
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

from clients.reader import Journal
from device import clock
from harness import Deployment, DeviceProcess, wait_for

from .watch import EXACT, HERE, REGIONS, SPEAKING, THERE, WANDERER, Clients, brief

SCENARIO = """seed = 5
duration_s = 1
repair_after_s = 8
history = { hours = 1, every_s = 10 }
cluster = { gateways = 6, aggregators = 7, controllers = 3, relays = 3, coordinators = 3, sites = 3, site_rtt_ms = 6 }

[fleet]
devices = 3_000
feeders = 12
regions = 6
ids = "scattered"
meters = [{ share = 0.9, step_mhz = 10, noise_mhz = 7, bias_mhz = 10 }, { share = 0.1, average_ms = 200 }]
"""


class Faults:
    """Each leaves one owner's disk of every region, and one copy of every reading."""

    def __init__(self, cluster: Deployment, journal: Journal, seed: int) -> None:
        self.cluster, self.journal, self.random = cluster, journal, random.Random(seed)

    def owners(self) -> list[list[str]]:
        regions = wait_for("a status", self.cluster.status)["regions"]
        return [[f"aggregator:{number}" for number in region["aggregators"]] for region in regions]

    def heal(self) -> None:
        """Until the status says that every region has two running owners, and that any site may be lost."""

        def probe() -> bool:
            status = self.cluster.wait_until_healthy()
            safe = all(site["history_survives"] and site["readings_survive"] for site in status["site_losses"])
            return safe and all(len(pair) == 2 and set(pair) <= set(self.cluster.running) for pair in self.owners())

        wait_for("two owners of each region", probe)
        sites = [[self.cluster.nodes[name]["site"] for name in pair] for pair in self.owners()]
        self.journal.write("healed", owners=self.owners(), sites=sites, crashed=self.cluster.crashed())

    def kill(self, *names: str, for_s: float, wipe: tuple[str, ...] = ()) -> None:
        self.journal.write("kill", nodes=names, wipe=wipe)
        self.cluster.end_nodes(signal.SIGKILL, *names)
        for name in wipe:
            self.cluster.wipe(name, unasked=True)
        time.sleep(for_s)
        self.cluster.start_nodes(*names)

    def pause(self, *names: str, meanwhile: Callable[[], None]) -> None:
        self.journal.write("pause", nodes=names)
        for name in names:
            self.cluster.running[name].send_signal(signal.SIGSTOP)
        meanwhile()
        for name in names:
            self.cluster.running[name].send_signal(signal.SIGCONT)

    def node(self, verb: str, name: str) -> None:
        self.journal.write("node", verb=verb, node=name)
        wait_for(f"node {verb} {name}", lambda: [self.cluster.cli("node", verb, name)])

    def gateway(self, region: int) -> str:
        placement = wait_for("the placement", lambda: self.cluster.get("/v1/placement"))
        return f"gateway:{placement['feeders'][EXACT[region]]['owner']}"

    def one_owner_restarts(self, region: int, first: str, second: str) -> None:
        self.kill(first, self.gateway(region), for_s=1)

    def owners_pause_in_turn(self, region: int, first: str, second: str) -> None:
        gateway = self.gateway(region)
        self.pause(first, meanwhile=lambda: self.kill(gateway, for_s=2))
        self.pause(second, meanwhile=lambda: time.sleep(3))

    def both_owners_pause(self, region: int, first: str, second: str) -> None:
        self.pause(first, second, meanwhile=lambda: time.sleep(7))

    def both_owners_die(self, region: int, first: str, second: str) -> None:
        self.kill(first, second, for_s=self.random.choice([2, 6, 14]), wipe=(first,))

    def both_owners_are_replaced(self, region: int, first: str, second: str) -> None:
        for name in (first, second):
            self.journal.write("kill", nodes=[name], wipe=[name])
            self.cluster.end_nodes(signal.SIGKILL, name)
            self.cluster.wipe(name, unasked=True)
            self.heal()
        self.cluster.start_nodes(first, second)

    def both_owners_are_removed(self, region: int, first: str, second: str) -> None:
        self.node("drain", first)
        self.node("drain", second)
        for name in (first, second):
            self.node("remove", name)
            self.kill(name, for_s=0, wipe=(name,))
        self.node("add", first)
        self.node("add", second)

    def a_drain_is_interrupted(self, region: int, first: str, second: str) -> None:
        self.node("drain", first)
        time.sleep(self.random.uniform(0, 1))
        self.kill(*(name for name in self.owners()[region] if name != first), "coordinator:0", for_s=1)
        self.node("remove", first)
        self.kill(first, for_s=0, wipe=(first,))
        self.node("add", first)

    def a_site_loses_its_disks(self, region: int, first: str, second: str) -> None:
        nodes = self.cluster.nodes
        site = [name for name in nodes if nodes[name]["site"] == nodes[first]["site"]]
        self.kill(
            *site, for_s=self.random.choice([3, 14]), wipe=tuple(n for n in site if n.startswith(("agg", "gate")))
        )

    def all_power_fails(self, region: int, first: str, second: str) -> None:
        self.kill(*self.cluster.nodes, for_s=2, wipe=(first,))

    def play(self, rounds: int) -> None:
        steps = [
            self.one_owner_restarts,
            self.owners_pause_in_turn,
            self.both_owners_pause,
            self.both_owners_die,
            self.both_owners_are_replaced,
            self.both_owners_are_removed,
            self.a_drain_is_interrupted,
            self.a_site_loses_its_disks,
            self.all_power_fails,
        ]
        for _ in range(rounds):
            for step in self.random.sample(steps, len(steps)):
                region = self.random.randrange(REGIONS)
                first, second = self.random.sample(self.owners()[region][:2], 2)
                self.journal.write("fault", name=step.__name__, region=region, owners=[first, second])
                step(region, first, second)
                self.heal()
                time.sleep(2)


def read_back(cluster: Deployment, journal: Journal, start: int, end: int) -> None:
    for name, api in cluster.apis.items():

        def pages(path: str, key: str, api: str = api) -> list[dict[str, object]]:
            return wait_for(f"{path} from {api}", lambda: [cluster.pages(path, key, start, end, api)])[0]

        devices = [WANDERER, *(device for ids in SPEAKING.values() for device in ids)]
        journal.write(
            "afterwards",
            api=name,
            start=start,
            end=end,
            feeders=brief(pages("/v1/feeders/windows?", "windows")),
            regions=brief(pages("/v1/regions/windows?", "windows")),
            commands=[(c["region"], c["epoch"], c["seq"]) for c in pages("/v1/commands?", "commands")],
            gaps=cluster.get(f"/v1/commands?from={start}&to={end}&limit=100000", api)["gaps"],
            readings={
                device: [
                    (r["time"], r["feeder"], r["power_w"]) for r in pages(f"/v1/devices/{device}/readings?", "readings")
                ]
                for device in devices
            },
            losses=cluster.get("/v1/status", api)["losses"],
        )


def play(binary: Path, out: Path, seed: int, rounds: int) -> None:
    with ExitStack() as stack:
        cluster, journal = Deployment.founded(binary, out, SCENARIO), Journal(out / "api.jsonl")
        stack.callback(cluster.stop)
        cluster.start()
        cluster.start_fleet()
        faults = Faults(cluster, journal, seed)
        faults.heal()
        devices = []
        for feeder, ids in (*SPEAKING.items(), (HERE, [WANDERER]), (THERE, [WANDERER + 1])):
            cluster.enrol(ids, feeder, feeder % REGIONS)
        cluster.enrol([WANDERER + 1], THERE, THERE % REGIONS, "revoke")
        time.sleep(3)
        for number in (WANDERER, *(device for ids in SPEAKING.values() for device in ids)):
            devices.append(DeviceProcess(cluster, number))
            stack.callback(devices[-1].stop)
        wait_for("acks", lambda: all(device.events("acked", verdict="saved") for device in devices))
        sample = devices[1].events("sampled")[-1]
        offset_ms = sample["time"] - sample["at_us"] // 1000

        def now_ms() -> int:
            return int(clock() // 1000 + offset_ms)

        history = json.loads((cluster.dir.parent / "record" / "run.json").read_text())["history"]
        past = range(history["from_window"] * 200, history["until_window"] * 200)
        for step in ("200ms", "1s", "1min"):
            written = cluster.pages(f"/v1/regions/windows?step={step}&", "windows", past.start, past.stop)
            journal.write("written", step=step, windows=brief(written))
        start = now_ms() // 1000 * 1000 + 1000
        clients = Clients(cluster, journal, past, now_ms)
        stack.callback(clients.stop)
        try:
            faults.play(rounds)
        except (TimeoutError, subprocess.CalledProcessError) as error:
            journal.write("stuck", cause=f"{error}: {getattr(error.__cause__, 'stderr', '')}", status=cluster.status())
        end = now_ms() // 1000 * 1000
        clients.stop()
        time.sleep(15)
        read_back(cluster, journal, start, end)
