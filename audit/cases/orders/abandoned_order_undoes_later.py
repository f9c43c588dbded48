"""A dispatch is sent as in api.md's example, just as its aggregator is being cut off.

The sender gives up and closes. Through the other aggregator it orders the opposite, and gets 200. Then the first
aggregator reaches the coordinators again. The abandoned dispatch must not replace the later one. Control: the sender's
close gets through.
"""

import http.client
import json
import os
import time

from harness.api import call, ticket
from harness.network import cut, drop, heal

from ..case import Stage, Wrong, case, need, verdict
from ..steering import mean_once


@case
def abandoned_order_undoes_later(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.settled([20])
    cut(cluster, ["aggregator:0"], cluster.named("coordinator"))
    host, port = cluster.host("aggregator:0"), cluster.port("aggregator:0")
    sender = http.client.HTTPConnection(host, port)
    headers = {"Authorization": f"Bearer {cluster.token}", "Idempotency-Key": os.urandom(16).hex()}
    sender.request("POST", "/v1/regions/0/dispatch", json.dumps({"mw": 0.03, "for_s": 60}), headers)
    time.sleep(0.1)
    if not stage.control:
        drop(f"ip daddr {host} tcp dport {port}", heals=False)
    time.sleep(2)
    sender.close()
    cluster.api = cluster.apis["aggregator:1"]
    need(
        call(cluster, "/v1/regions/0/dispatch", {"mw": -0.03, "for_s": 60}, ticket(cluster))[0] == 200,
        "the later dispatch was refused",
    )
    time.sleep(0.5)
    heal()
    time.sleep(10)
    watts = mean_once(fleet, lambda watts: watts < -27_000)
    audit = [it["order"].partition(" for")[0] for it in cluster.get("/v1/audit")["entries"]]
    return verdict(
        watts < -27_000, f"the last confirmed order is for -30000 W, and the devices give {watts} W; audit: {audit}"
    )
