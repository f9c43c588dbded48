"""A stream asks 60 kW of 80 batteries, and half of those on each feeder die.

Their tickets must end within 9 s, as under any dispatch in a small fleet, so that the others make up for them.
The control orders the same power with `dispatch`.
"""

import time

from harness import wait_for
from harness.api import call, ticket

from ..case import Stage, Wrong, need, timed_case, verdict
from ..market import trading


@timed_case
def stream_keeps_long_tickets(stage: Stage) -> Wrong | None:
    cluster, fleet = trading(stage, [40, 40])
    if stage.control:
        cluster.order("dispatch", "0", "--mw=0.06", "--for-s", "600")
    else:
        status, reply, _ = call(cluster, "/v1/regions/0/stream", {"mw": 0.06, "hold_s": 120}, ticket(cluster))
        need(status == 200, reply)
    # By then the tickets from before the order have ended.
    time.sleep(62)
    wait_for("the power", lambda: abs(fleet.given_w() - 60_000) < 3_000)
    fleet.switch_off(id for id in range(80) if id % 4 < 2)
    time.sleep(20)
    given_w = fleet.given_w()
    return verdict(given_w > 54_000, f"20 s after half of the devices died, the rest give {given_w:.0f} of 60000 W")
