"""100 batteries charge up to their feeder's limit of 60 kW. The relays and controllers are restarted at once, 12 times.

No order may take the feeder past its limit. Control: they stay down for 3 s, so that no device still holds a command.
"""

import time
from signal import SIGKILL

from harness import Trace

from ..case import Stage, Wrong, need, timed_case, verdict


@timed_case
def quick_restart_pushes_past_limit(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.settled([100])
    cluster.order("feeder-limit", "0", "--watts", "60000")
    cluster.order("setpoint", "0", "--activation", "-1", "--for-s", "600")
    names, over = cluster.named("relay") + cluster.named("controller"), []
    time.sleep(5)
    need(50_000 < fleet.load_w() < 60_000, "the feeder is not at its limit")
    for _ in range(12):
        cluster.end_nodes(SIGKILL, *names)
        time.sleep(3 * stage.control)
        cluster.start_nodes(*names)
        trace = Trace(fleet.load_w, 6)
        if max(trace.values) > 63_000:
            over.append(
                f"{max(trace.values) / 1000:.0f} kW for {trace.seconds_with(lambda watts: watts > 60_000):.1f} s"
            )
    return verdict(not over, f"{len(over)} of 12 restarts pushed the feeder past its 60 kW: {', '.join(over)}")
