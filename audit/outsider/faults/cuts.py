"""Cuts, and faults of whole sites."""

import time

from ..operating import Operator
from .choice import victim, whole_site


def isolate(o: Operator, role: str, way: str) -> None:
    """Cut a node off from all other servers"""
    o.during(o.rng.uniform(3, 7), o.isolate(victim(o, role), way=way))


def cut_from(o: Operator, role: str, others: str) -> None:
    """Cut a node off from one kind of peer"""
    node, way = victim(o, role), o.rng.choice(("both", "both", "in", "out"))
    with o.failing_over(node):
        mend = o.c.cut([node], o.c.nodes(others) or [others], way)
    o.during(o.rng.uniform(4, 6), mend)


def isolate_pair(o: Operator) -> None:
    """Cut a feeder's owner and copy off from all other servers, but not from each other or their devices"""
    feeder, *pair = o.pair()
    mend = o.isolate(*pair)
    time.sleep(8)
    o.sweep(10, feeder)
    mend()


def cut_site(o: Operator, devices: bool) -> None:
    """Cut a whole site off for 7 s"""
    o.during(7, o.isolate(*whole_site(o), devices=devices))


def lose_site(o: Operator, disk: str) -> None:
    """A whole site loses power for 6 s"""
    o.during(6, o.kill(*whole_site(o), disk=disk, silent=True))


def pause_site(o: Operator) -> None:
    """SIGSTOP a whole site for 3 s"""
    o.during(3, o.pause(*whole_site(o)))


def lose_site_for_good(o: Operator) -> None:
    """Disarm a region, and lose a whole site for good"""
    with o.order("disarm"):
        o.kill(*whole_site(o), disk="empty", silent=True)
        time.sleep(5)


def lose_all(o: Operator, role: str, count: int) -> None:
    """SIGKILL so many of a role that control stops, for 3 s"""
    with o.outage():
        o.c.kill(*(nodes := o.rng.sample(o.c.nodes(role), count)))
        o.during(3, lambda: o.c.start(*nodes))


def lose_two(o: Operator, role: str) -> None:
    """Two nodes of a role lose power for 6 s: both holders of a feeder, or both owners of a region"""
    nodes = o.pair()[1:] if role == "gateway" else o.rng.sample(o.c.nodes(role), 2)
    restart = o.kill(*nodes, silent=True)
    time.sleep(5)
    o.sweep(15)
    restart()
