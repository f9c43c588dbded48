"""Each gateway in turn is cut off from the other nodes for 2 s, so that two gateways get parts of a feeder's window.

In the end, both aggregators must have the same megawatts for each window. The control cuts nothing.
"""

import time

from harness import Appliance
from harness.api import now_ms
from harness.network import cut, heal
from harness.readings import windows

from ..case import Stage, Wrong, case, verdict


@case
def owners_keep_different_megawatts(stage: Stage) -> Wrong | None:
    sizes_w = [1_000 + 500 * (it % 4) for it in range(48)]
    cluster, _ = stage.settled([4] * 12, appliances=[Appliance(up_w=it) for it in sizes_w])
    cluster.order("setpoint", "all", "--activation", "1", "--for-s", "600")
    start = now_ms(cluster)
    for gateway in [] if stage.control else cluster.named("gateway") * 2:
        cut(cluster, [gateway], set(cluster.nodes) - {gateway})
        time.sleep(2)
        heal()
        time.sleep(3)
    time.sleep(1)
    end = now_ms(cluster)
    time.sleep(15)
    one, other = (windows(cluster, start, end, "regions", api) for api in cluster.apis.values())
    both = zip(one, other, strict=True)
    apart = [(a["delivered_w"], b["delivered_w"]) for a, b in both if a["delivered_w"] != b["delivered_w"]]
    return verdict(not apart, f"15 s later, {len(apart)} of {len(one)} windows differ in `delivered_w`: {apart[:5]}")
