"""A stream's setpoint is refused under the emergency stop.

After the resume, a copy of that request arrives. It has the same key and Given-At, so it must get the first answer and
move nothing. Control: it arrives before the resume.
"""

import time

from harness.api import call, ticket

from ..case import Stage, Wrong, case, need, verdict
from ..steering import mean_given_w


@case
def refused_setpoint_acts_on_retry(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.settled([20])
    cluster.order("emergency-stop")
    time.sleep(1)
    request = "/v1/regions/0/stream", {"mw": 0.03, "hold_s": 60}, ticket(cluster)
    first = call(cluster, *request)[0]
    need(first == 409, first)
    time.sleep(1)
    if not stage.control:
        cluster.order("resume")
    retry = call(cluster, *request)[0]
    if stage.control:
        cluster.order("resume")
    time.sleep(4)
    watts = mean_given_w(fleet)
    return verdict(
        retry != 200 and abs(watts) < 3000, f"30 kW got {first}, its retry got {retry}, and the devices give {watts} W"
    )
