"""A stream sends its setpoints just after a resume, while the devices' hellos are still on their way.

No reply may call a setpoint clamped that the fleet gives in full a second later. The control begins 1 s after the
resume.
"""

import time

from harness.api import call, ticket

from ..case import Stage, Wrong, need, timed_case, verdict

ASKED_W = 90_000


@timed_case
def early_reserve_calls_setpoint_clamped(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.settled([20, 20])
    fleet.delay_s = lambda device, port: 0.01 + device * 0.002
    body = {"mw": ASKED_W / 1e6, "hold_s": 60}
    clamped_w: set[int] = set()
    for _ in range(10):
        cluster.order("emergency-stop")
        time.sleep(1)
        cluster.order("resume")
        time.sleep(1 if stage.control else 0)
        for _ in range(5):
            time.sleep(0.05)
            reply = call(cluster, "/v1/regions/0/stream", body, ticket(cluster))[1]
            if reply.get("clamped"):
                clamped_w.add(reply["power_w"])
        time.sleep(1)
        need(fleet.given_w() > 0.95 * ASKED_W, "the setpoint is not given")
    return verdict(not clamped_w, f"{ASKED_W} W were given in full, and said to be clamped to {sorted(clamped_w)} W")
