"""Plays one plan, and leaves its record."""

import argparse
import json
import multiprocessing
import threading
import time
from multiprocessing.process import BaseProcess
from pathlib import Path

from . import reader
from .archive import BEHIND_S
from .cluster import Cluster, Stuck
from .fleet import drive
from .follower import Follower
from .network import AGGREGATORS, IP, NODES
from .observer import units
from .operating import Operator
from .plans import PLANS, SETUPS
from .read_back import read_back
from .world import DRAIN, REGIONS, STOP, Grid, Setup, Shared, feeder_sizes, now

UNITS_A_PROCESS = 300


def play(binary: Path, folder: Path, args: argparse.Namespace, plan: str) -> None:
    """Leaves the record in `folder`."""
    setup = SETUPS.get(plan, Setup())
    sizes, grid = feeder_sizes(args.seed, args.devices, args.background, setup.crowd), Grid(args.seed, setup)
    shared = Shared(len(units(sizes, setup.crowd)))
    shared.leap_s.value = -BEHIND_S * setup.archive
    cluster = Cluster(binary, folder, sizes, shared, setup)
    operator, fork = Operator(cluster, args.seed, grid), multiprocessing.get_context("fork")
    ids = sorted({device for device, _ in operator.units})
    flashed = {keys["id"]: keys for keys in map(json.loads, cluster.cli("device-keys", *map(str, ids)).splitlines())}
    for device, flash in flashed.items():
        flash |= {"setup": setup, "region": operator.feeder.get(device, 0) % REGIONS}
    keys = [(n, flashed[device] | {"boot": 100 * (kind == "twin")}) for n, (device, kind) in enumerate(operator.units)]
    parts = -(-len(keys) // UNITS_A_PROCESS)
    drivers = [
        fork.Process(target=drive, args=(dict(keys[n::parts]), IP["devices"], args.seed, grid, folder, shared))
        for n in range(parts)
    ]
    own = [device for device, kind in operator.units if kind == "own"]
    watched = [operator.units[n][0] for n in operator.spare]
    readers = fork.Process(target=reader.watch, args=(cluster, own, watched))
    threads = [threading.Thread(target=operator.watch_status, args=(node,), daemon=True) for node in AGGREGATORS]
    workers: list[BaseProcess | threading.Thread] = [*drivers, readers, *threads]
    followers = [Follower(cluster, what, operator.stretches[0][0]) for what in ("readings", "windows")]
    try:
        cluster.start(*NODES)
        cluster.await_status("every process is up", operator.all_up)
        operator.power_up()
        for worker in *workers, *followers:
            worker.start()
        operator.background.start()
        operator.settle()
        time.sleep(3)
        began = now()
        try:
            PLANS[plan](operator)
            cluster.fact("settles", True, "the plan was played to its end")
        except Stuck as stuck:
            cluster.fact("settles", False, str(stuck))
            cluster.restart_exited(allowed=())
        operator.record["measured"].append((began, now()))
        shared.mode.value = DRAIN
        operator.background.stop()
        deadline = time.monotonic() + 60
        for process in drivers:
            process.join(max(0, deadline - time.monotonic()))
        time.sleep(3.5)
        shared.mode.value = STOP
        for worker in workers:
            worker.join()
        assert not any(process.exitcode for process in [*drivers, readers]), "one of my own processes failed"
        read_back(operator)
        time.sleep(5)  # The followers' last delivery.
    finally:
        for follower in filter(Follower.is_alive, followers):
            follower.finish()
        shared.mode.value = STOP
        operator.background.stop()
        cluster.kill(*cluster.running)
        for child in fork.active_children():
            child.kill()
        if cluster.archive:
            cluster.archive.close()
        cluster.net.close()
        for log in folder.glob("*.log"):
            panics = [line for line in log.read_text(errors="replace").splitlines() if "panicked" in line]
            cluster.fact("alive", not panics, f"{log.name} has {len(panics)} panics {panics[:1]}")
        operator.record["steps"] = list(grid.steps())
        operator.write()
