"""`resume`, and at once a stream's setpoint of half the reserve. What the reply says is granted must be what is given.

Control: the setpoint comes 3 s after the resume.
"""

import time

from harness.api import call, ticket

from ..case import Stage, Wrong, need, timed_case, verdict
from ..steering import mean_given_w


@timed_case
def setpoint_said_clamped_is_given(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.settled([20])
    seen = []
    for _ in range(3):
        cluster.order("clear-dispatch", "0")
        cluster.order("emergency-stop")
        time.sleep(2)
        need(call(cluster, "/v1/resume", b"", ticket(cluster))[0] == 200, "the resume was refused")
        time.sleep(3 * stage.control)
        status, reply, _ = call(cluster, "/v1/regions/0/stream", {"mw": 0.03}, ticket(cluster))
        time.sleep(4)
        if status == 200 and reply["power_w"] is not None:
            seen.append((reply["power_w"], reply["clamped"], mean_given_w(fleet)))
    right = all(abs(said - given) < 3000 for said, _, given in seen)
    return verdict(
        right, "; ".join(f"reply {said} W, clamped {clamped}, given {given} W" for said, clamped, given in seen)
    )
