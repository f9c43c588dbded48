"""Controllers that die at the worst moment."""

import functools
import time
from signal import SIGSTOP

from ..network import AGGREGATORS, NODES
from ..operating import Operator
from ..world import MINE, SECOND, now


def kill_after_command(o: Operator) -> None:
    """Eight times, SIGKILL a holder just as a command of it arrives"""
    for _ in range(8):
        region, _, node = o.rng.choice(o.leases())
        with o.failing_over(node):
            seen = o.shared.applied[region]
            while o.shared.applied[region] < seen + SECOND // 10 and now() < seen + 2 * SECOND:
                time.sleep(0.001)
            o.c.signal(SIGSTOP, node)
        o.c.kill(node)
        o.during(o.rng.choice((0.1, 0.6, 1.5)), functools.partial(o.c.start, node))
        o.settle()


def kill_successor(o: Operator) -> None:
    """SIGKILL all controllers but one, and that one as soon as it has commanded a region that is new to it"""
    region, _, holder = o.rng.choice(o.leases())
    heir = o.rng.choice([node for node in o.c.nodes("controller") if node != holder])
    with o.outage():
        epoch, began = o.shared.epochs[region], now()
        o.c.kill(*(node for node in o.c.nodes("controller") if node != heir))
        while o.shared.epochs[region] == epoch and now() < began + 2 * SECOND:
            time.sleep(0.001)
        o.c.kill(heir)
        o.during(o.rng.choice((0, 1)), lambda: o.c.start(*(node for node in NODES if node.startswith("controller"))))


def short_life(o: Operator) -> None:
    """SIGKILL every controller; start one, and SIGKILL it at its first command"""
    nodes = o.c.nodes("controller")
    with o.outage():
        o.c.kill(*nodes)
        for node in o.rng.choices(nodes, k=3):
            time.sleep(0.4)
            epochs, began = [o.shared.epochs[region] for region in MINE], now()
            o.c.start(node)
            while epochs == [o.shared.epochs[region] for region in MINE] and now() < began + 5 * SECOND:
                time.sleep(0.001)
            o.c.kill(node)
        o.c.start(*nodes)


def unheard_holder(o: Operator) -> None:
    """Cut a controller off from the aggregators, SIGKILL another, and 2 s later the first"""
    holder = o.holder()
    heir = o.rng.choice([node for node in o.c.nodes("controller") if node != holder])
    mend = o.c.cut([heir], AGGREGATORS)
    restart = o.kill(holder)
    time.sleep(2)
    o.c.kill(heir)
    o.during(1, mend, restart, lambda: o.c.start(heir))


def kill_with_aggregators(o: Operator) -> None:
    """A holder and two aggregators lose power at once"""
    o.during(o.rng.choice((1, 5)), o.kill(o.holder(), *o.rng.sample(AGGREGATORS, 2), silent=True))
