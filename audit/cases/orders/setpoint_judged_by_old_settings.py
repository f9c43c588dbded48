"""An aggregator loses the coordinators for 2 s, and misses a confirmed order.

It then gets a stream's setpoint. After a missed stop, the setpoint must not be taken. After a missed resume, it must
not be refused as stopped, and end the setpoint that runs. 503 is right in both. Control: no cut.
"""

import threading
import time

from harness import Json
from harness.api import call, ticket
from harness.network import cut, heal

from ..case import Stage, Wrong, case, need, verdict
from ..steering import mean_given_w, mean_once


@case
def setpoint_judged_by_old_settings(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.settled([20])
    other = cluster.apis["aggregator:1"]

    def stream_after(*orders: tuple[str, Json | bytes]) -> int:
        if not stage.control:
            cut(cluster, ["aggregator:0"], cluster.named("coordinator"))
            threading.Timer(2.5, heal).start()
        for path, body in orders:
            need(call(cluster, path, body, ticket(cluster, other), other)[0] == 200, "an order was refused")
        time.sleep(0.5)
        return call(cluster, "/v1/regions/0/stream", {"mw": 0.03}, ticket(cluster, other))[0]

    stopped = stream_after(("/v1/emergency-stop", b""))
    time.sleep(3)
    cluster.order("resume")
    time.sleep(3)
    after_stop = mean_given_w(fleet)
    cluster.order("emergency-stop")
    time.sleep(3)
    resumed = stream_after(("/v1/resume", b""), ("/v1/regions/0/stream", {"mw": 0.029}))
    time.sleep(4)
    after_resume = mean_once(fleet, lambda watts: watts > 26_000)
    evidence = (
        f"under a stop 30 kW got {stopped}, and gave {after_stop} W after it; "
        f"after a resume it got {resumed}, and 29 kW became {after_resume} W"
    )
    return verdict(stopped != 200 and after_resume > 26_000, evidence)
