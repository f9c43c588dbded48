"""A feeder is held at its limit. `status` must mark its region for a viewer too, whose metrics count that feeder.

The control asks with an analyst's token.
"""

import os

from harness import soon, wait_for
from harness.tools import run

from ..case import Stage, Wrong, case, need, verdict


@case
def viewer_status_hides_limits(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([20, 1])
    fleet.appliances[20].baseline_w = 3150
    cluster.order("feeder-limit", "1", "--watts", "4000")
    cluster.order("setpoint", "0", "--activation=-1", "--for-s", "600")
    token = cluster.cli("token", "--role", "analyst" if stage.control else "viewer").strip()
    wait_for("the limit", lambda: "LIMITED" in cluster.cli("status"))

    def status() -> str:
        code, said = run(stage.binary, "status", "--api", cluster.api, env=os.environ | {"NORDLICHT_TOKEN": token})
        return "" if code else said

    is_marked = soon(lambda: "LIMITED" in (said := status()) or "withheld" in said)
    need(soon(lambda: "LIMITED" in cluster.cli("status")), "the feeder has left its limit")
    return verdict(is_marked, f"a feeder is at its limit, and the status is: {status()}")
