"""Faults of single nodes."""

import time

from ..operating import Operator
from ..world import RUN, STORM, now
from .choice import victim


def calm(o: Operator) -> None:
    """No fault; then back up every data folder"""
    time.sleep(4)
    for node in o.c.nodes("coordinator") + o.c.nodes("gateway") + o.c.nodes("aggregator"):
        o.c.back_up(node)


def flood(o: Operator) -> None:
    """A tenfold flood of replays for 15 s, and no fault"""

    def holders() -> list[tuple[int, int]]:
        return [
            (it["owner"], it["copy"]) for it in o.c.wait("the placement", lambda: o.c.get("/v1/placement"))["feeders"]
        ]

    before, o.shared.mode.value = holders(), STORM
    moved: set[int] = set()
    for _ in range(30):
        time.sleep(0.5)
        moved |= {feeder for feeder, pair in enumerate(holders()) if pair != before[feeder]}
    o.shared.mode.value = RUN
    o.c.fact("calm", not moved, f"these feeders moved: {sorted(moved)}")


def storm(o: Operator) -> None:
    """A gateway's machine dies for 4 s, in a tenfold flood of replays"""
    o.shared.mode.value = STORM
    o.during(4, o.kill(victim(o, "gateway"), silent=True))
    o.settle()
    o.shared.mode.value = RUN


def pause(o: Operator, role: str) -> None:
    """SIGSTOP for 2 s"""
    o.during(2, o.pause(victim(o, role)))


def kill(o: Operator, role: str, disk: str = "same") -> None:
    """SIGKILL and restart"""
    o.during(o.rng.choice((0, 1, 3.5)), o.kill(victim(o, role), disk=disk, silent=o.rng.random() < 0.5))


def stall(o: Operator, role: str) -> None:
    """A disk stalls for 3 s, and then its machine loses power"""
    node = victim(o, role)
    mend = o.c.ail(node, "stalled")
    time.sleep(3)
    o.during(1, mend, o.kill(node, silent=True))


def replace_disks(o: Operator, role: str) -> None:
    """Give each node in turn an empty disk, as soon as `status` shows all well again"""
    for node in o.rng.sample(o.c.nodes(role), len(o.c.nodes(role))):
        o.during(o.rng.choice((0, 1)), o.kill(node, disk="empty"))
        o.settle()
        o.c.await_status("history would survive", lambda s: all(loss["history_survives"] for loss in s["site_losses"]))


def remove_gateway(o: Operator) -> None:
    """Drain and remove gateway 4, and destroy its disk"""
    o.c.cli("node", "remove", "gateway:4")
    o.record["removals"].append((now(), "gateway:4"))
    o.kill("gateway:4", disk="empty")
