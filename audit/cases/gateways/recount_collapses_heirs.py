"""Gateways at 70% of their core must go on acking after one of them dies, also in a cluster over ten minutes old.

Four gateways share one slowed core, so a death leaves the others as much CPU as before. One is killed after 11 minutes.
In the control it is killed at once. It needs 7 GB of disk and 15 minutes.
"""

import time
from functools import partial
from signal import SIGKILL

from harness.busy import BusyCluster

from ..case import Stage, Wrong, case, verdict
from .busy import slow_down, told, watch


@partial(case, cores=4, is_long=True)
def recount_collapses_heirs(stage: Stage) -> Wrong | None:
    rig = BusyCluster(stage.binary, stage.folder, devices=240_000, feeders=144)
    time.sleep(20 if stage.control else 640)
    load = slow_down(rig, 0.7)
    rig.cluster.end_nodes(SIGKILL, "gateway:2")
    for step in range(1, 10):
        print(f"{10 * step} s: {told(rig, rig.rates(10))}", flush=True)
    rates = watch(rig, 40)
    return verdict(
        rates.acked_share > 0.95 and rig.held_s() < 10,
        f"at a calm load of {load:.0%}, from 90 to 130 s after the kill {told(rig, rates)}",
    )
