"""Relays that restart behind an evenly slow link must leave the devices' clocks as they were on that link.

All that the relays send and get takes 150 ms, also to and from devices. In the control they don't restart.
"""

import statistics
import time
from signal import SIGKILL

from harness.delay_line import DelayLine

from ..case import Stage, Wrong, timed_case, verdict
from .misled_relay_misdates_readings import LARGEST_ERROR_MS, offsets_ms


@timed_case
def slow_votes_set_relay_back(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([10] * 4)
    relays = cluster.named("relay")
    DelayLine(0.15).around(cluster, relays)
    time.sleep(8)
    before_ms = statistics.median(offsets_ms(fleet))
    for relay in [] if stage.control else relays:
        cluster.end_nodes(SIGKILL, relay)
        cluster.start_nodes(relay)
        time.sleep(6)
    time.sleep(10)
    moved_ms = statistics.median(offsets_ms(fleet)) - before_ms
    return verdict(abs(moved_ms) <= LARGEST_ERROR_MS, f"the devices' clocks have moved by {moved_ms:.0f} ms")
