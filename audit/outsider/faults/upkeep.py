"""Work that the manual says costs nothing: rolling restarts, new keys for the devices, and live batches."""

import contextlib
import json
import re
import time
from collections.abc import Iterator

from ..cluster import Stuck
from ..operating import Operator
from ..world import MINE, NEVER, OFF, OFFLINE, ON, REGIONS, now
from .choice import victim
from .nodes import storm


def restart_in_turn(o: Operator, *roles: str) -> None:
    """As docs/operate/upgrading.md says, with no other pause than `status --wait`."""
    for node in [node for role in roles for node in o.c.nodes(role)]:
        o.c.cli("status", "--wait")
        o.c.stop(node)
        time.sleep(o.rng.choice((0, 0, 2.5)))
        o.c.start(node)
    o.c.cli("status", "--wait")


def roll(o: Operator) -> None:
    """Restart every node when `status --wait` allows, amid orders that are each given once"""

    def order() -> None:
        watts = 7_000_000_000 + len(o.limits)
        try:
            o.c.cli("feeder-limit", "0", "--watts", str(watts), "--force")
        except Stuck as stuck:
            o.c.fact("rolls", False, str(stuck))
        else:
            o.c.fact("rolls", True, f"the order of {watts} W succeeded")
            o.limits.append(watts)

    roles = sorted({node.split(":")[0] for node in o.c.nodes()})
    with o.meanwhile(order, 0.3):
        restart_in_turn(o, *o.rng.sample(roles, len(roles)))


def await_words(o: Operator, pattern: str) -> None:
    o.c.wait(f"`status` says {pattern!r}", lambda: re.search(pattern, o.c.cli("status")))


def rotate(o: Operator, absent: int, faults: bool) -> None:
    """The three steps of docs/operate/keys.md. So many devices are known not to change."""
    o.c.cli("rotate", "devices")
    restart_in_turn(o, "gateway", "relay")
    await_words(o, "step 1 of 3 is on every node")
    o.background.stop()  # Its plan gets the next keys, which only now are in a node's file.
    o.background.start()
    o.c.cli("rotate", "devices")
    restart_in_turn(o, "relay:0")
    if faults:  # Some devices have changed by now, and others have not.
        storm(o)
        o.during(3, o.kill(victim(o, "gateway"), disk="empty"))
        o.settle()
        o.during(3, o.kill("relay:0", silent=True))
    restart_in_turn(o, "relay:1", "relay:2")
    await_words(o, f" {len(o.feeder) - absent} of {len(o.feeder)} enrolled devices have changed")
    generation = json.loads(o.c.cli("device-keys", "0"))["generation"]
    behind = sum(kind == "own" and o.shared.key_lists[n] >> 8 < generation for n, (_, kind) in enumerate(o.units))
    o.c.fact("keys", behind == absent, f"`status` counts all but {absent} as changed, and {behind} of mine have not")
    o.c.cli("rotate", "devices")
    restart_in_turn(o, "gateway", "relay")


def replace_keys(o: Operator) -> None:
    """Replace the devices' keys twice, once amid faults. Some are off or offline throughout, and some keep old keys"""
    off, offline, stubborn = ([o.spare.pop() for _ in range(2)] for _ in range(3))
    o.switch(OFF, *off)
    o.switch(OFFLINE, *offline)
    o.touched |= set(stubborn)
    for unit in stubborn:
        o.shared.keeps_keys[unit] = True
    rotate(o, absent=6, faults=True)
    ended = now()
    rotate(o, absent=6, faults=False)
    answered = [unit for unit in stubborn if o.shared.answered[unit] > ended]
    o.c.fact("keys", not answered, f"these units were answered under keys that had ended: {answered}")
    for unit in stubborn:
        o.shared.keeps_keys[unit] = False
    o.switch(ON, *off, *offline)
    returned = now()
    time.sleep(10)
    for unit in off + offline + stubborn:
        holds = o.shared.key_lists[unit] >> 8 == 2 and o.shared.answered[unit] > returned
        o.c.fact("keys", holds, f"unit {unit} has list {o.shared.key_lists[unit]}, 10 s after its return")
    time.sleep(20)


@contextlib.contextmanager
def batching(o: Operator) -> Iterator[None]:
    """Live batches are allowed while the body runs, and neither before nor after."""
    o.c.fact("batches", not any(o.shared.batched), "no device batches before it is allowed")
    o.record["batching"].append(row := [now(), NEVER])
    for region in range(REGIONS):
        o.insist(f"batches {region} on")
    yield
    for region in range(REGIONS):
        o.insist(f"batches {region} off")
    time.sleep(3)
    row[1], batched = now(), list(o.shared.batched)
    regions = {o.feeder.get(o.units[unit][0], 0) % REGIONS for unit, count in enumerate(batched) if count > 50}
    o.c.fact("batches", regions == set(MINE), f"{sum(batched)} readings went in batches, in regions {regions}")
    time.sleep(3)
    o.c.fact("batches", batched == list(o.shared.batched), "no device batches 3 s after that has been ended")
