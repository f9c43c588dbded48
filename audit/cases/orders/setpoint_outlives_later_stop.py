"""A stream's setpoint with `Given-At` is held up. The fleet is stopped and resumed. Then the setpoint arrives.

A later stop has overtaken it, so api.md promises 412. Control: a later setpoint of 0 overtakes it instead.
"""

import time

from harness.api import call, ticket

from ..case import Stage, Wrong, case, verdict
from ..steering import mean_given_w


@case
def setpoint_outlives_later_stop(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.settled([20])
    held = ticket(cluster)
    for words in (
        [("stream", "0", "--mw", "0")]
        if stage.control
        else [("emergency-stop",), ("disarm", "0"), ("arm", "0"), ("resume",)]
    ):
        time.sleep(1)
        cluster.order(*words)
    time.sleep(2)
    status = call(cluster, "/v1/regions/0/stream", {"mw": 0.03}, held)[0]
    time.sleep(2)
    watts = mean_given_w(fleet)
    return verdict(
        status != 200 and abs(watts) < 3000, f"the overtaken setpoint got {status}, and the devices give {watts} W"
    )
