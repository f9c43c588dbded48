"""A region gives a dispatch of 40 kW, and one home's headroom changes.

A viewer must not learn by how much. The control has a manual setpoint in place of the dispatch.
"""

import time

from harness.api import call

from ..case import Stage, Wrong, case, need, verdict


@case
def viewer_reads_reserve_from_activation(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([20])
    viewer = cluster.cli("token", "--role", "viewer").strip()
    held, seen = [3000, 1200], []
    for up_w in held:
        fleet.appliances[0].up_w = up_w
        time.sleep(6)
        if stage.control:
            cluster.order("setpoint", "0", "--activation", "0.5", "--for-s", "60")
        else:
            cluster.order("dispatch", "0", "--mw", "0.04", "--for-s", "60")
        time.sleep(8)
        status, region, _ = call(cluster, "/v1/regions/0", token=viewer)
        need(status == 200 and region["activation"], region)
        seen.append(round((region["dispatch"] or {}).get("power_w", 0) / region["activation"]))
    return verdict(
        abs(seen[0] - seen[1] - (held[0] - held[1])) > 250,
        f"one home's headroom was {held} W in turn, and a viewer's dispatch over its activation gives {seen}",
    )
