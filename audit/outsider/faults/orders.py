"""Orders amid faults."""

import itertools
import time

from ..client import HTTP_ERRORS
from ..network import AGGREGATORS, NODES, SITES, site
from ..operating import ORDERS, Operator
from ..world import now
from .choice import whole_site


def order_then_kill(o: Operator) -> None:
    """Give a setpoint, and at once SIGKILL that region's holder and Raft's leader"""
    leases = o.leases()
    victims = leases[2][2], o.leader()
    with o.order("setpoint"):
        o.record["failovers"] += [
            (now(), now(), region, epoch) for region, epoch, holder in leases if holder in victims
        ]
        o.c.kill(*victims)
        o.during(2, lambda: o.c.start(*victims))
        o.settle()


def sleeping_standby(o: Operator, how: str) -> None:
    """Emergency stop while a controller is away; SIGKILL the other controllers and Raft's leader, and let it return"""
    sleeper = o.pick("controller")
    victims = o.leader(), *(node for node in o.c.nodes("controller") if node != sleeper)
    wake = o.pause(sleeper) if how == "paused" else o.isolate(sleeper)
    time.sleep(1.5)
    with o.order("stop"), o.outage():
        time.sleep(o.rng.choice((0, 0.1, 0.5)))
        o.c.kill(*victims)
        wake()
        o.during(1.5, lambda: o.c.start(*victims))


def order_in_partition(o: Operator) -> None:
    """Cut a site off and give an order; then cut another site off in its place"""
    nodes = whole_site(o)
    others = [node for node in NODES if site(node) == SITES[SITES.index(site(nodes[0])) - 1]]
    mend = o.isolate(*nodes)
    with o.order(o.rng.choice(list(ORDERS))):
        with o.outage():
            next_mend = o.c.cut(others, NODES)
            mend()
            time.sleep(2)
        next_mend()


def abandoned_resume(o: Operator, how: str) -> None:
    """Give up on a `resume` that an aggregator can't pass on, stop through another, and let the first return"""
    node = o.pick("aggregator")
    client = o.c.client(node)
    version = o.c.wait("a status", lambda: client.get("/v1/status"))["map_version"]
    back = (
        o.pause(node) if how == "paused" else o.c.cut([node], o.c.nodes("coordinator"), o.rng.choice(("both", "out")))
    )
    try:
        client.send("POST", "/v1/resume", "", If_Match=f'"{version}"')
        time.sleep(0.2)
    except HTTP_ERRORS:
        pass
    client.connection.close()
    with o.order("stop"):
        back()
        time.sleep(4)


def outdated_resume(o: Operator) -> None:
    """Stop twice, and resume through each aggregator with what was known between the two"""
    with o.order("stop"):
        client = o.c.client(o.pick("aggregator"))
        version = o.c.wait("a status", lambda: client.get("/v1/status"))["map_version"]
        known = [{"If_Match": f'"{version}"'}, {"Given_At": client.cluster_time}, {}]
        time.sleep(1)
        o.insist("emergency-stop")
        for node, headers in itertools.product(AGGREGATORS, known):
            status, answer = o.c.client(node).ask("POST", "/v1/resume", "", **headers)
            o.c.fact("resumes", status == (412 if headers else 428), f"{node} gave {status} {answer} for {headers}")


def stop_without_aggregators(o: Operator) -> None:
    """Emergency stop with every aggregator dead, and Raft's leader too"""
    restart = o.kill(*AGGREGATORS, o.leader(), silent=o.rng.random() < 0.5)
    with o.order("stop"):
        o.during(1, restart)
        o.settle()


def stop_then_blackout(o: Operator, disk: str) -> None:
    """Emergency stop that one coordinator misses; then a power cut of all, and another has a bad disk"""
    absent, damaged, _ = o.rng.sample(o.c.nodes("coordinator"), 3)
    o.c.back_up(damaged)
    time.sleep(1.5)
    mend = o.c.cut([absent], NODES)
    with o.order("stop"), o.blackout():
        mend()
        o.c.replace_disk(damaged, old=disk == "old")


def revoke_token(o: Operator) -> None:
    """Revoke a token while an aggregator is cut off, and restart another from its backup"""
    token = o.c.cli("token", "--role", "operator").strip()
    absent, restored = o.rng.sample(AGGREGATORS, 2)
    o.c.back_up(restored)
    mend = o.isolate(absent)
    o.insist(f"revoke-token {token}")
    answers = set()
    for step in range(60):
        for node in AGGREGATORS:
            (client := o.c.client(node, 0.5)).token = token
            answers.add((node, client.ask("GET", "/v1/settings")[0]))
        {10: lambda: o.kill(restored, disk="old")(), 30: mend}.get(step, lambda: time.sleep(0.05))()
    o.c.fact(
        "tokens", all(status != 200 for _, status in answers), f"a revoked token was answered with {sorted(answers)}"
    )
