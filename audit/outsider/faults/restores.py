"""Restores of the coordinators by docs/operate/backup.md, and their replacement by docs/operate/deployment.md."""

import contextlib
import functools
import json
import time
from signal import SIGSTOP

from ..cluster import Stuck
from ..network import AGGREGATORS
from ..operating import ORDERS, Operator
from ..world import SECOND, now
from .choice import victim


def back_up_log(o: Operator) -> bytes:
    o.c.note("back up raft.log")
    return (o.c.home(o.leader()) / "data" / "raft.log").read_bytes()


def go_on(o: Operator) -> None:
    """Makes a history that a restore will undo: orders, elections, and feeders that move."""
    for n in range(60):
        o.post("/v1/feeders/1/limit", json.dumps({"limit_w": 900_000_000 + n}))
    for role in ("coordinator", "gateway") * 2:
        o.during(1.5, o.kill(victim(o, role)))
        o.settle()


def put_back(o: Operator, backup: bytes, *nodes: str) -> None:
    """Takes the four steps on these nodes, sees that the restore is noticed, and resumes."""
    with contextlib.ExitStack() as stopped:
        with o.outage():
            o.c.signal(SIGSTOP, *nodes)
            o.c.kill(*nodes)
            for node in nodes:
                if node.startswith("coordinator"):
                    (o.c.home(node) / "data" / "raft.log").write_bytes(backup)
            o.c.note("the backup of raft.log is in place")
            stopped.enter_context(o.order("stop", implied=True))
            o.c.start(*nodes)
        status = o.c.await_status("a status", bool)
        said = status["emergency_stop"], status["restored_to"]
        o.c.fact("restored", all(said), f"after a restore, `emergency_stop` and `restored_to` are {said}")


def restore(o: Operator, absent: str = "") -> None:
    """Restore the coordinators while the devices run, and then lose a gateway"""
    backup = back_up_log(o)
    go_on(o)
    missing = [victim(o, absent)] if absent else []
    give, _, (region,), activation = ORDERS["setpoint"]
    asked = now()
    o.insist(give)
    done = now()
    time.sleep(1)
    o.record["orders"].append(("undone", region, activation, asked, done, now(), now() + SECOND))
    back = o.c.cut(missing, [*o.c.net.holders, "devices"]) if absent else None
    put_back(o, backup, *(node for node in o.c.nodes() if node not in missing))
    if back:
        with o.order("stop"):
            back()
            time.sleep(5)
            if absent == "controller":  # So the one that missed it must serve.
                with o.outage():
                    o.c.kill(*(others := [node for node in o.c.nodes("controller") if node not in missing]))
                o.c.start(*others)
            o.set_limit()
            o.settle()
            for node in AGGREGATORS:
                status = o.c.wait(f"a status of {node}", functools.partial(o.c.client(node).get, "/v1/status"))
                o.c.fact("restored", status["emergency_stop"], f"{node} shows the stop given since the restore")
    o.settle()
    limits = o.c.wait("the settings", lambda: o.c.get("/v1/settings"))["feeder_limits_w"]
    o.c.fact("restored", "1" not in limits, f"the limit of feeder 1 was undone, and the limits are {limits}")
    o.during(8, o.kill(victim(o, "gateway")))


def expect_agreement(o: Operator, members: list[str], dead: str) -> None:
    """Every aggregator must come to show these nodes, the dead one as down, and one map on all coordinators."""
    views: list[object] = []

    def agreed() -> bool:
        views.clear()
        for aggregator in AGGREGATORS:
            nodes = (o.c.client(aggregator).get("/v1/nodes") or {"nodes": []})["nodes"]
            states = {f"{n['role']}:{n['id']}": n["state"] for n in nodes}
            maps = {n["gauges"].get("coordinator_map_version") for n in nodes if n["role"] == "coordinator"}
            if sorted(states) != sorted(members) or states[dead] != "down" or len(maps) != 1:
                views.append((aggregator, maps, {node: state for node, state in states.items() if state != "up"}))
        return not views

    with contextlib.suppress(Stuck):
        o.c.wait("all agree", agreed, 15)
    o.c.fact("agreed", not views, f"with {dead} dead, these show another map: {views}")


def replace_coordinator(o: Operator, old: str, new: str, laggard: str) -> None:
    """Add a coordinator and remove another while a third lags; then lose a gateway, and give orders"""
    o.c.members.append(new)
    o.c.init()
    o.c.start(new)
    o.insist(f"node add {new}")
    o.settle()
    time.sleep(3)
    late = o.rng.choice([node for node in o.c.nodes("coordinator") if node not in (old, new, o.leader())])
    back = o.c.ail(late, "slow") if laggard == "slow disk" else o.kill(late)
    o.insist(f"node remove {old} --force")
    o.during(0, back)
    time.sleep(3)
    o.kill(old, disk="empty")
    o.c.members.remove(old)
    o.c.init()
    dead = victim(o, "gateway")
    restart = o.kill(dead)
    for _ in range(3):
        time.sleep(2)
        expect_agreement(o, o.c.members, dead)
        o.set_limit()
    restart()
