"""Ten of a feeder's 200 devices lose their acks for a second, just before the fleet stops sampling.

Their gateway hears and acks their retries, so it must not be taken for deaf. In the control no ack is lost.
"""

import json

from ..case import Stage, Wrong, need, timed_case, verdict

SCENARIO = """
duration_s = 8
cluster = { gateways = 4, aggregators = 2, controllers = 2, relays = 2, coordinators = 3 }
fleet = { devices = 800, feeders = 4, regions = 1, links = "ideal" }
"""
FAULT = 'fault = [{ at = 7.0, until = 8.0, do = "drop_acks", devices = { feeders = [0], count = 10 } }]\n'


@timed_case
def stopped_fleet_looks_deaf(stage: Stage) -> Wrong | None:
    for seed in range(1, 7):
        out = stage.drill(f"seed = {seed}{SCENARIO}" + FAULT * (not stage.control))
        need(json.loads((out / "report.json").read_text())["readings"]["unacked"] == 0, "readings stayed unacked")
        lines = [line for log in out.glob("logs/coordinator*") for line in log.read_text().splitlines()]
        if blamed := [line for line in lines if "doesn't hear its devices" in line]:
            return verdict(
                False, f"in drill {seed} of 6 every reading was acked, and yet: {blamed[0].rpartition(': ')[2]}"
            )
    return verdict(True, "no gateway was taken for deaf in 6 drills")
