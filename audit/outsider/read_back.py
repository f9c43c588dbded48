"""After the faults: reads everything back, and compares the roster and the audit log with what was ordered."""

import contextlib
import functools
import itertools
import time
from typing import Any

from . import reader
from .client import Client
from .cluster import Stuck
from .observer import Observer
from .world import MINE, NEVER

HORIZON_MS = 640_000
# A period is sealed over so long, but at once if it has passed the horizon in a blackout.
SEALING_MS = 450_000


def read_back(o: Observer) -> None:
    """All of it, from each aggregator that is left, and through the exports."""
    c, end = o.c, o.shared.ms() // 1000 * 1000 - 1000
    o.stretches[-1][1] = end
    closed = (max(end - SEALING_MS, o.stretches[-1][0]) - HORIZON_MS) // 600_000 * 600_000
    due = [(a, min(b, closed)) for a, b in o.stretches if a < closed]
    for node in c.nodes("aggregator"):
        client = reader.Reader(c, node, o.own, timeout=20)
        for a, b in due if len(c.nodes("gateway")) == len(gateways_in_map(o)) else ():
            await_final(o, client.client, node, a, b)
        for (a, b), kind, step in itertools.product(o.stretches, reader.KINDS, ("200ms", "1s")):
            c.wait(f"{node} gave {kind} by {step}", functools.partial(client.windows, kind, a, b, step, "last"))
        for a, b in o.stretches:
            for region in MINE:
                c.wait(f"{node} gave the commands of region {region}", functools.partial(client.commands, region, a, b))
            for unit in sorted(o.touched)[int(node[-1]) :: 3]:
                if any(row[0] == o.units[unit][0] for row in o.record["roster"]):
                    c.wait(
                        f"{node} gave the page of unit {unit}", functools.partial(client.device, o.units[unit][0], a, b)
                    )
    for n, (a, b) in enumerate(o.stretches):
        for what in ("readings", "windows"):
            args = (
                "export",
                what,
                f"--from={a}",
                f"--to={b}",
                "--region=0,1,2",
                f"--out={c.folder}/last-{what}-{n}.parquet",
            )
            try:
                c.cli(*args, nice=5)
            except Stuck as stuck:
                c.fact("exports", False, f"with all well, {stuck}")
                c.cli(*args, "--allow-missing", nice=5)
    check_roster(o)
    check_audit(o)


def gateways_in_map(o: Observer) -> list[Any]:
    return [node for node in o.c.await_status("a status", bool)["nodes"] if node["role"] == "gateway"]


def await_final(o: Observer, client: Client, node: str, start: int, end: int) -> None:
    left: list[int] = []

    def ask() -> bool:
        at: int | None = start
        left.clear()
        while at is not None and (page := client.get(f"/v1/regions/windows?step=1s&from={at}&to={end}")):
            left.extend(w["window_start"] for w in page["windows"] if not w["final"] and w["revision"])
            at = page["next"]
        time.sleep(1 if left else 0)
        return at is None and not left

    with contextlib.suppress(Stuck):
        o.c.wait(f"{node} has only final windows from {start} to {end}", ask, 30)
    o.c.fact(
        "finalised",
        not left,
        f"{node}: {len(left)} seconds of regions whose periods are due are not final: {left[:1]} to {left[-1:]}",
    )


def check_roster(o: Observer) -> None:
    roster = o.c.wait("the roster", lambda: o.c.get("/v1/roster"))["feeders"]
    theirs = {
        (run["first_device"] + n, feeder, run["from"], min(run["until"], NEVER))
        for feeder, roll in enumerate(roster)
        for run in roll["runs"]
        for n in range(run["count"])
    }
    differing = theirs ^ {tuple(row[:4]) for row in o.record["roster"]}
    o.c.fact("roster", not differing, f"the roster and the enrolments' answers differ in {sorted(differing)[:8]}")


def check_audit(o: Observer) -> None:
    entries, after = list[Any](), 0
    while after is not None:
        page = o.c.wait("the audit log", functools.partial(o.c.get, f"/v1/audit?after={after}"))
        entries, after = entries + page["entries"], page["next"]
    found = [int(word) for e in entries for word in e["order"].split() if word.isdigit() and len(word) == 10]
    odd = sorted({watts for watts in found + o.limits if found.count(watts) != o.limits.count(watts)})
    o.c.fact(
        "audit", found == o.limits, f"{len(o.limits)} limits were set, and {len(found)} are logged; differing: {odd}"
    )
    given = len({row[2] for row in o.record["roster"]} | {row[3] for row in o.record["roster"]}) - 2
    logged = sum(e["order"].startswith("enrolment") for e in entries)
    o.c.fact("audit", logged >= given, f"enrolments counted from {given} different windows, and {logged} are logged")
    if o.limits:
        limit = o.c.wait("the settings", lambda: o.c.get("/v1/settings"))["feeder_limits_w"]
        o.c.fact(
            "audit", limit == {"0": o.limits[-1]}, f"the last limit set was {o.limits[-1]}, and in force is {limit}"
        )
