"""A stream's setpoint runs its 5 s. Another region takes 1,030 setpoints. Then the first one's retry arrives.

The last 4,096 requests are to be remembered, so it must not act again. Control: 100 setpoints.
"""

import time

from harness.api import call, ticket

from ..case import Stage, Wrong, long_case, need, verdict
from ..steering import mean_given_w


@long_case
def setpoint_retry_forgotten_early(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.settled([20, 20], regions=2)
    request = "/v1/regions/0/stream", {"mw": 0.03, "hold_s": 5}, ticket(cluster)
    first = call(cluster, *request)[1]["map_version"]
    for _ in range(100 if stage.control else 1030):
        need(call(cluster, "/v1/regions/1/stream", {"mw": 0.01}, ticket(cluster))[0] == 200, "a setpoint was refused")
    time.sleep(6)
    status, reply, _ = call(cluster, *request)
    time.sleep(1)
    watts = mean_given_w(fleet)
    return verdict(
        abs(watts) < 3000,
        f"first answer: version {first}; the retry got {status}, version {reply.get('map_version')}, "
        f"and the devices give {watts} W",
    )
