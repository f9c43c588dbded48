"""Faults that are drawn at random."""

import time

from ..hands import Undo
from ..network import AGGREGATORS, ROLES
from ..operating import Operator


def overlap(o: Operator) -> None:
    """Up to three faults of different nodes, which overlap"""
    rng, undos = o.rng, list[Undo]()
    roles = rng.sample([*ROLES, "gateway", "gateway", "aggregator"], rng.choice((1, 2, 3, 3)))
    for n, role in enumerate(roles):
        node, kind = o.pick(role), rng.choice(("kill", "kill", "pause", "isolate", "stall", "cut"))
        if kind == "kill":
            disk = "same" if role in roles[:n] else rng.choice(("same", "old", "empty"))
            undos.append(o.kill(node, disk=disk, silent=rng.random() < 0.5))
        elif kind == "stall" and role not in ("relay", "controller"):
            undos.append(o.c.ail(node, "stalled"))
        elif kind == "cut" and role in ("gateway", "aggregator"):
            others = rng.sample(o.c.nodes("gateway") + AGGREGATORS + ["devices"], 4)
            undos.append(o.c.cut([node], others, rng.choice(("both", "in", "out"))))
        elif kind == "isolate":
            undos.append(o.isolate(node, way=rng.choice(("both", "both", "in", "out")), devices=rng.random() < 0.3))
        else:
            undos.append(o.pause(node))
        time.sleep(rng.choice((0, 0.3, 0.7, 1.5, 3)))
        if len(undos) > 1 and rng.random() < 0.3:
            undos.pop(0)()
    for undo in rng.sample(undos, len(undos)):
        o.during(rng.choice((0, 0.3, 1, 2.5, 4)), undo)
