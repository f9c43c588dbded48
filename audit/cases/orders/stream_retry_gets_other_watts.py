"""A stream's setpoint is taken whole. A sale then clamps it. A copy of the request must get the first answer.

The control has no sale.
"""

import time

from harness.api import call, ticket

from ..case import Stage, Wrong, case, need, verdict
from ..market import sell, trading


@case
def stream_retry_gets_other_watts(stage: Stage) -> Wrong | None:
    cluster, _ = trading(stage, [20])
    request = "/v1/regions/0/stream", {"mw": 0.05, "hold_s": 60}, ticket(cluster)
    first = call(cluster, *request)[1]
    need(first.get("power_w") == 50_000, first)
    if not stage.control:
        sell(cluster, "fcr_n", 0.03)
    time.sleep(1)
    retry = call(cluster, *request)[1]
    return verdict(retry == first, f"the setpoint got {first}, and its retry {retry}")
