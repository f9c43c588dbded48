"""Four of a feeder's batteries reach only their gateway, and their tickets have ended. Four others reach only relays.

Those tell the relays that their demand has risen past the feeder's limit. Control: the first four reach relays too.
"""

import time

from harness import Trace

from ..case import Stage, Wrong, timed_case, verdict
from ..steering import LIMIT_W, batteries, half_cut_off, limit

UNACKED, TICKETLESS = range(4), range(16, 20)


@timed_case
def ticketless_devices_hide_rising_demand(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([20], appliances=batteries(16))
    limit(cluster, fleet)
    half_cut_off(cluster, fleet, UNACKED, TICKETLESS, 12, stage.control)
    time.sleep(3)
    for device in UNACKED:
        fleet.appliances[device].baseline_w = 8_000
    time.sleep(4)
    load = Trace(fleet.load_w, 8)
    over_s, most = load.seconds_with(lambda watts: watts > 1.05 * LIMIT_W), max(load.values) / LIMIT_W
    return verdict(over_s < 1, f"4 s on, the feeder was over its limit for {over_s:.1f} of 8 s, at up to {most:.0%}")
