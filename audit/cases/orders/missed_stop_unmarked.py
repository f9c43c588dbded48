"""An aggregator is cut off, and a stop is confirmed through the other. The first is then asked for 6 s.

It must show the stop, set `settings_stale`, or refuse. Control: no cut, and half a second for the news to arrive.
"""

import time

from harness.api import call
from harness.network import cut

from ..case import Stage, Wrong, case, need, verdict


@case
def missed_stop_unmarked(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.settled([20])
    if not stage.control:
        cut(cluster, ["aggregator:0"], [it for it in cluster.nodes if it != "aggregator:0"])
    need(call(cluster, "/v1/emergency-stop", b"", api=cluster.apis["aggregator:1"])[0] == 200, "the stop failed")
    confirmed, wrong = time.monotonic(), []
    time.sleep(0.5)
    while (after := time.monotonic() - confirmed) < 6:
        status, region, _ = call(cluster, "/v1/regions/0")
        if status == 200 and region["armed"] and not region["settings_stale"]:
            wrong.append(after)
        status, settings, _ = call(cluster, "/v1/settings")
        if status == 200 and not settings["emergency_stop"]:
            wrong.append(after)
        time.sleep(0.05)
    return verdict(
        not wrong,
        f"{len(wrong)} unmarked answers say armed or no stop, "
        f"asked up to {max(wrong, default=0):.1f} s after the stop's 200",
    )
