"""An agent gives frequency response, and loses its commands. The frequency crosses over as its hold ends.

The battery must be released within the hold of 2 s, and not only at a later sample. In the control the commands go on.
"""

import time

from harness import wait_for
from harness.network import heal

from ..case import Stage, Wrong, case_by_name, verdict
from ..steering import batteries
from .tunnels import block_udp, start_agent


@case_by_name(cores=2)
def agent_ends_hold_on_time(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([21], appliances=batteries(20))
    agent, [plant] = start_agent(cluster, [20])
    held_ms = []
    for after_ms in range(1300, 2000, 50):
        plant.hz = 49.75
        fleet.set_hz(49.75)
        wait_for("the response", lambda: plant.power_w < -3000)
        if not stage.control:
            block_udp(agent, ["dport"])
        cut_off = time.monotonic()
        time.sleep(after_ms / 1000)
        plant.hz = 50.25
        wait_for("the release", lambda: plant.setpoint_w is None)
        held_ms.append(round(1000 * (plant.orders[-1][0] - cut_off)))
        if not stage.control:
            heal()
    return verdict(max(held_ms) <= 2000, f"its setpoint outlasted its commands by {held_ms} ms")
