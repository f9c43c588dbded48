"""A stream's setpoint is taken. A manual setpoint suspends it for 3 s, and the sender's retry arrives meanwhile.

The retry must get the first answer and change nothing, so the stream acts again afterwards. Control: no retry.
"""

import time

from harness.api import call, ticket

from ..case import Stage, Wrong, case, need, verdict
from ..steering import mean_once


@case
def retry_ends_its_own_setpoint(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.settled([20])
    request = "/v1/regions/0/stream", {"mw": 0.03, "hold_s": 60}, ticket(cluster)
    need(call(cluster, *request)[0] == 200, "the setpoint was refused")
    cluster.order("setpoint", "0", "--activation", "0.1", "--for-s", "3")
    retry = None if stage.control else call(cluster, *request)[0]
    time.sleep(7)
    watts = mean_once(fleet, lambda watts: abs(watts - 30_000) < 3000)
    evidence = f"30 kW got 200, its retry got {retry}, and after the manual setpoint the devices give {watts} W"
    return verdict(retry in (None, 200) and abs(watts - 30_000) < 3000, evidence)
