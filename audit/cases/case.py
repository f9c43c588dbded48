"""What a case is, and what it can come to."""

import subprocess
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

from harness import Appliance, Deployment, Fleet, network
from harness.deployment import Sites
from harness.procedures import start_without

ROOT = Path(__file__).resolve().parents[2]


@dataclass(frozen=True)
class Wrong:
    evidence: str
    size: float = 1
    """How wrong it is, in a unit of the case's own. A known issue may not grow beyond its figure in `known.py`."""


class NoVerdict(Exception):
    """The run didn't get to where the bug could show."""


def need(holds: object, otherwise: object) -> None:
    """A condition of the set-up."""
    if not holds:
        raise NoVerdict(otherwise)


def verdict(is_right: object, evidence: str, size: float = 1) -> Wrong | None:
    print(evidence, flush=True)
    return None if is_right else Wrong(evidence, size)


@dataclass(frozen=True)
class Stage:
    """What a case plays on: the binary, an empty folder, and a network of its own."""

    binary: Path
    folder: Path
    control: bool = False
    """The case leaves its trigger out, to show that nothing else makes it fail."""

    def started(
        self,
        sizes: list[int],
        regions: int = 1,
        drill: bool = False,
        appliances: Sequence[Appliance] | None = None,
        tables: str = "",
        sites: Sites | None = None,
        minute: int = -60,
    ) -> tuple[Deployment, Fleet]:
        """A cluster with feeders of these sizes, once every running device is acked and commanded.

        The first devices run, one for each appliance. By default all do, as batteries of 3 kW. A cluster for drills
        starts with its wall clocks at that `minute` from the true time, so that a power cut can be long.
        """
        cluster = Deployment.init(self.binary, self.folder, sizes, regions, drill, tables, sites)
        if drill:
            cluster.set_wall_clocks(minute)
        return cluster, self.start(cluster, len(appliances) if appliances else sum(sizes), appliances or ())

    def settled(
        self, sizes: list[int], regions: int = 1, appliances: Sequence[Appliance] | None = None
    ) -> tuple[Deployment, Fleet]:
        """Like `started`, and with time for every device's headroom to be counted."""
        cluster, fleet = self.started(sizes, regions, appliances=appliances)
        time.sleep(4)
        return cluster, fleet

    def start(self, cluster: Deployment, running: int, appliances: Sequence[Appliance] = ()) -> Fleet:
        """Starts the nodes that don't run yet, and the first devices."""
        try:
            start_without(cluster, *cluster.running)
            fleet = Fleet(cluster)
            fleet.appliances.update(enumerate(appliances))
            fleet.switch_on(range(running))
            fleet.wait_until_steady()
            cluster.wait_until_healthy()
        except TimeoutError as error:
            raise NoVerdict(f"at its start, it {error}") from error
        return fleet

    def drill(self, scenario: str) -> Path:
        """Plays it, whatever its verdict. Returns the folder of its output."""
        (file := self.folder / "scenario.toml").write_text(scenario)
        subprocess.run([self.binary, "drill", file, "--out", self.folder / "drill"], check=False)
        return self.folder / "drill"

    def drop(self, *matches: str) -> None:
        network.drop(*matches)


Play = Callable[[Stage], Wrong | None]
"""Returns None if the product was right."""


@dataclass(frozen=True)
class Case:
    issue: str
    name: str
    play: Play
    is_timed: bool = False
    """Its verdict rests on real time, so a stall of the machine can change it. `audit/run` plays it, and CI doesn't."""
    cores: int | None = None
    """It judges speed on so many idle cores, or needs an older release. It runs alone, and only if asked for."""
    is_long: bool = False
    """It takes many minutes, so it starts before the others."""
    is_heavy: bool = False
    """It takes two cores at times, and its devices must keep up. So it runs after the others, with that many."""

    @property
    def gates_ci(self) -> bool:
        return not (self.is_timed or self.cores)


CASES: list[Case] = []


def case(play: Play, is_timed: bool = False, cores: int | None = None, is_long: bool = False) -> Play:
    """Registers a function that has the name of its issue."""
    name = play.__name__.replace("_", "-")
    CASES.append(Case(name, name, play, is_timed, cores, is_long))
    return play


def timed_case(play: Play) -> Play:
    return case(play, is_timed=True)


def long_case(play: Play) -> Play:
    return case(play, is_long=True)


def long_timed_case(play: Play) -> Play:
    return case(play, is_timed=True, is_long=True)


def case_by_name(cores: int) -> Callable[[Play], Play]:
    return lambda play: case(play, cores=cores)
