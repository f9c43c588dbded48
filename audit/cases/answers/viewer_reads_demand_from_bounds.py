"""A feeder has one home, and a setpoint holds it at its limit.

A viewer's token must not show that home's demand. In the control the feeder is far from its limit.
"""

import time

from harness.api import call

from ..case import Stage, Wrong, case, verdict


@case
def viewer_reads_demand_from_bounds(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([20, 1])
    viewer = cluster.cli("token", "--role", "viewer").strip()
    cluster.order("feeder-limit", "1", "--watts", "40000" if stage.control else "4000")
    cluster.order("setpoint", "0", "--activation", "-1", "--for-s", "600")
    limit_w = call(cluster, "/v1/placement", token=viewer)[1]["feeders"][1]["limit_w"]
    demands, seen = [1_200, 3_150, 1_870], []
    for demand_w in demands:
        fleet.appliances[20].baseline_w = demand_w
        time.sleep(9)
        bounds = call(cluster, "/v1/regions/0", token=viewer)[1].get("limited_feeders") or []
        seen += [round(0.97 * limit_w + 3_000 * it.get("activation", 0)) for it in bounds if it["feeder"] == 1]
    shows = len(seen) == 3 and all(abs(truth - shown) < 100 for truth, shown in zip(demands, seen, strict=False))
    return verdict(not shows, f"the home's demand was {demands} W in turn, and a viewer's limited_feeders give {seen}")
