"""100 batteries give a dispatch of 100 kW in full. The readings of 30 of them stop reaching the gateways.

`status` may call the dispatch UNCONFIRMED, but not MISSED. Control: all readings arrive.
"""

import time

from harness import Trace

from ..case import Stage, Wrong, need, timed_case, verdict


@timed_case
def unheard_dispatch_marked_missed(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.settled([50, 50])
    cluster.order("dispatch", "0", "--mw", "0.1", "--for-s", "300")
    time.sleep(6)
    gateways = cluster.gateway_ports()
    if not stage.control:
        fleet.delay_s = lambda device, port: None if device % 10 < 3 and port in gateways else 0
    time.sleep(6)
    values = Trace(fleet.given_w, 7).values
    region = cluster.get("/v1/regions/0")
    need(sum(abs(it - 100_000) < 5000 for it in values) > 0.9 * len(values), (min(values), max(values)))
    evidence = f"the devices give {min(values):.0f} to {max(values):.0f} W of 100000; coverage {region['coverage']}"
    return verdict(not region["dispatch_missed"], f"{evidence}, dispatch_missed {region['dispatch_missed']}")
