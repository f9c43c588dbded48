"""A region has 20 batteries behind the agent, whose meters refresh every second. Both aggregators are down for 15 s.

No command may wait for an aggregator, so the batteries must keep their setpoint. In the control one stays up.
"""

import time
from signal import SIGKILL

from agent.plant import Plant
from harness import Deployment, Trace, wait_for

from ..case import Stage, Wrong, timed_case, verdict
from .drain_reverts_slow_region import start_batteries


@timed_case
def aggregators_death_ends_slow_control(stage: Stage) -> Wrong | None:
    cluster = Deployment.init(stage.binary, stage.folder, [10, 10])
    cluster.start()
    cluster.order("default-limit", "--w-per-device", "100000", "--force")
    start_batteries(stage, cluster, plants := [Plant(0, haste=0) for _ in range(20)])
    cluster.order("setpoint", "0", "--activation", "0.5", "--for-s", "600")
    wait_for("the setpoints", lambda: all(it.setpoint_w for it in plants))
    time.sleep(5)
    cluster.end_nodes(SIGKILL, *cluster.named("aggregator")[stage.control :])
    released = Trace(lambda: sum(it.setpoint_w is None for it in plants), 15)
    released_s = released.seconds_with(bool)
    return verdict(
        not released_s, f"{max(released.values)} of 20 batteries were released, for {released_s:.1f} s of 15"
    )
