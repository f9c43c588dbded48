"""After a reply was lost, the sender's next setpoint must replace the one before it.

The sender does as docs/integrate/api.md says: `Given-At` is the `Cluster-Time` of its last reply. So both setpoints
have the same, though the second is decided 3 s after the first has acted. In the control, the reply arrives.
"""

import time

from harness import wait_for
from harness.api import call, now_ms

from ..case import Stage, Wrong, case, verdict
from ..market import trading


@case
def lost_reply_refuses_next_order(stage: Stage) -> Wrong | None:
    cluster, fleet = trading(stage)
    path, given = "/v1/regions/0/stream", str(now_ms(cluster))
    reply = call(cluster, path, {"mw": 0.05}, {"Given-At": given, "Idempotency-Key": "older"})
    wait_for("the older setpoint", lambda: fleet.given_w() > 45_000)
    time.sleep(3)
    given = reply[2]["Cluster-Time"] if stage.control else given
    status, said, _ = call(cluster, path, {"mw": -0.05}, {"Given-At": given, "Idempotency-Key": "newer"})
    time.sleep(2)
    return verdict(
        fleet.given_w() < 0,
        f"the newer -50 kW got {status}, and the devices give {fleet.given_w() / 1e3:.0f} kW: {said}",
    )
