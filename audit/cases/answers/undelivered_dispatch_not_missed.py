"""Both relays die during a dispatch. No command is signed, the reserve is 0, and every device is heard to give nothing.

`dispatch_missed` must be set. Control: the relays run, and the devices give nothing because they get no commands.
"""

import time
from signal import SIGKILL

from harness import soon

from ..case import Stage, Wrong, case, need, verdict
from ..steering import mean_given_w


@case
def undelivered_dispatch_not_missed(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.settled([40])
    cluster.order("dispatch", "0", "--mw", "0.06", "--for-s", "300")
    time.sleep(18)
    if stage.control:
        fleet.deaf = set(range(40))
    else:
        cluster.end_nodes(SIGKILL, *cluster.named("relay"))
    time.sleep(15)
    soon(lambda: cluster.get("/v1/regions/0")["dispatch_missed"])
    region = cluster.get("/v1/regions/0")
    need(not mean_given_w(fleet) and region["dispatch"], "the dispatch is given, or has ended")
    print(cluster.cli("status"))
    fields = "dispatch_missed", "reserve_up_w", "delivered_w", "headroom_coverage", "stale", "commands_stale"
    return verdict(
        region["dispatch_missed"],
        "60 kW ordered, 0 given for 13 s: " + ", ".join(f"{it} {region[it]}" for it in fields),
    )
