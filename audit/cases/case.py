"""What a case is, and what it can come to."""

import subprocess
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from harness import Appliance, Deployment, Fleet

ROOT = Path(__file__).resolve().parents[2]


@dataclass(frozen=True)
class Wrong:
    evidence: str
    size: float = 1
    """How wrong it is, in a unit of the case's own. A known issue may not grow beyond its figure in `known.py`."""


class NoVerdict(Exception):
    """The run didn't get to where the bug could show."""


@dataclass(frozen=True)
class Stage:
    """What a case plays on: the binary, an empty folder, and a network of its own."""

    binary: Path
    folder: Path
    control: bool = False
    """The case leaves its trigger out, to show that nothing else makes it fail."""

    def started(
        self, sizes: list[int], regions: int = 1, drill: bool = False, appliances: list[Appliance] | None = None
    ) -> tuple[Deployment, Fleet]:
        """A cluster with feeders of these sizes, once every running device is acked and commanded.

        The first devices run, one for each appliance. By default all do, as batteries of 3 kW. A cluster for drills
        starts with its wall clocks an hour behind.
        """
        cluster = Deployment.init(self.binary, self.folder, sizes, regions, drill)
        if drill:
            cluster.set_wall_clocks(-60)
        cluster.start()
        fleet = Fleet(cluster)
        fleet.appliances.update(enumerate(appliances or []))
        fleet.switch_on(range(len(appliances) if appliances else sum(sizes)))
        fleet.wait_until_steady()
        cluster.wait_until_healthy()
        return cluster, fleet

    def drop(self, *matches: str) -> None:
        """Loses the packets that fit one of these matches of nftables, in this case's network."""
        rules = "".join(f"{match} drop; " for match in matches)
        table = f"table ip faults {{ chain arriving {{ type filter hook input priority 0; {rules}}}; }}"
        subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)


Play = Callable[[Stage], Wrong | None]
"""Returns None if the product was right."""


@dataclass(frozen=True)
class Case:
    issue: str
    name: str
    play: Play
    needs_its_turns: bool = False
    """Its verdict rests on how long something lasted, so it says nothing if the machine held the devices up."""
    cores: int | None = None
    """It judges speed on so many idle cores. It runs alone, and only if asked for."""


CASES: list[Case] = []


def case(play: Play, needs_its_turns: bool = False) -> Play:
    """Registers a function that has the name of its issue."""
    name = play.__name__.replace("_", "-")
    CASES.append(Case(name, name, play, needs_its_turns))
    return play


def timed_case(play: Play) -> Play:
    return case(play, needs_its_turns=True)
