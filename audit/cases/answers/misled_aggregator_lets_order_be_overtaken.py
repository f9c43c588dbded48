"""An order without a date must not be replaced by one that was decided before it.

What aggregator 0 gets from the other servers takes 0.4 s, and it restarts. Five times, one operator takes the time
from aggregator 1. Then another sets a droop at aggregator 0, with no header. Only then is the first one's droop sent,
with `Given-At`. In the control the aggregator's link is quick.
"""

import time

from harness import wait_for
from harness.api import call, now_ms

from ..case import Stage, Wrong, case, need, verdict
from .misled import restart_misled

PATH = "/v1/regions/0/droop"


@case
def misled_aggregator_lets_order_be_overtaken(stage: Stage) -> Wrong | None:
    cluster, _ = stage.started([10] * 4)
    other = cluster.cli("token", "--name", "other", "--role", "operator").strip()
    slow, well = cluster.apis["aggregator:0"], cluster.apis["aggregator:1"]
    if not stage.control:
        restart_misled(stage, cluster, "aggregator:0", sends_slowly=False)
    replies = []
    for _round in range(5):
        time.sleep(1)
        given = wait_for("the time", lambda: now_ms(cluster, well))
        time.sleep(0.03)
        wait_for(
            "a droop", lambda: call(cluster, PATH, {"deadband_mhz": 20, "full_mhz": 200}, {}, slow, other)[0] == 200
        )
        replies.append(call(cluster, PATH, {"deadband_mhz": 15, "full_mhz": 200}, {"Given-At": str(given)}, well)[0])
    need({200, 412} & set(replies), f"the older orders got {replies}")
    return verdict(200 not in replies, f"the older orders got {replies}")
