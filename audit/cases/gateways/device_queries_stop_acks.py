"""Analysts' queries must not take the time of live readings, and must still be answered.

Four gateways fill 70% of one slowed core. 32 clients each ask for one device's last minute, and wait 0.5 s after each
reply. In the control they ask for its feeder's windows, which no gateway has to read.
"""

import contextlib
import random
import threading
import time
from collections import Counter

from harness.api import call
from harness.busy import BusyCluster

from ..case import Stage, Wrong, case_by_name, verdict
from .busy import slow_down, told, watch

DEVICES, FEEDERS, CLIENTS = 240_000, 144, 32


@case_by_name(cores=4)
def device_queries_stop_acks(stage: Stage) -> Wrong | None:
    rig = BusyCluster(stage.binary, stage.folder, DEVICES, FEEDERS)
    time.sleep(15)
    load = slow_down(rig, 0.7)
    replies = Counter[int]()

    def ask() -> None:
        while True:
            of_device = f"/v1/devices/{random.randrange(DEVICES)}/readings?"
            of_feeder = f"/v1/feeders/windows?ids={random.randrange(FEEDERS)}&"
            with contextlib.suppress(OSError):
                replies[call(rig.cluster, (of_feeder if stage.control else of_device) + "from=-1m")[0]] += 1
            time.sleep(0.5)

    for _ in range(CLIENTS):
        threading.Thread(target=ask, daemon=True).start()
    time.sleep(15)
    replies.clear()
    rates = watch(rig, 25)
    return verdict(
        rates.acked_share > 0.95 and rig.held_s() < 2 and replies[200] >= CLIENTS,
        f"at a calm load of {load:.0%}, from 15 to 40 s of the queries {told(rig, rates)}; replies: {dict(replies)}",
    )
