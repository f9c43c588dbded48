"""After a blackout of 30 s the servers return before the devices. A stream's setpoint is confirmed, to hold for 25 s.

The devices return a moment later, and must give it. Control: a manual setpoint of the same size and length.
"""

import time

from harness import soon
from harness.tools import attempt

from ..case import Stage, Wrong, case, need, verdict
from ..steering import mean_once


@case
def stream_lost_to_time_step(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.settled([20])
    cluster.stop()
    fleet.switch_off(range(20))
    time.sleep(30)
    cluster.start()
    cluster.wait_until_healthy()
    order = "setpoint 0 --activation 0.5 --for-s 25" if stage.control else "stream 0 --mw 0.03 --hold-s 25"
    done = attempt(cluster, *order.split())
    fleet.switch_on(range(20))
    time.sleep(10)
    need(soon(lambda: None not in fleet.orders()), "not all have commands")
    watts = mean_once(fleet, lambda watts: done.code != 0 or watts > 27_000)
    return verdict(
        done.code or watts > 27_000, f"`{order}` says {done.said!r}, and 10 s later the devices give {watts} W"
    )
