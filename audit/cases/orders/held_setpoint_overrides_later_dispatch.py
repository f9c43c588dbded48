"""A manual setpoint that was held up on its way must not override a dispatch that was decided and confirmed later.

Both have a key and `Given-At`, as docs/integrate/api.md says. In the control, the later order is a manual setpoint too.
"""

import http.client
import time

from harness import soon, wait_for
from harness.api import call, ticket

from ..case import Stage, Wrong, case, need, verdict
from ..market import trading


@case
def held_setpoint_overrides_later_dispatch(stage: Stage) -> Wrong | None:
    cluster, fleet = trading(stage)
    held, body = http.client.HTTPConnection(cluster.api.removeprefix("http://")), b'{"activation": 1, "for_s": 600}'
    headers = {"Authorization": f"Bearer {cluster.token}", **ticket(cluster)}
    time.sleep(2)
    kind, power = ("setpoint", {"activation": -0.5}) if stage.control else ("dispatch", {"mw": -0.05})
    later = call(cluster, f"/v1/regions/0/{kind}", {**power, "for_s": 600}, ticket(cluster))
    need(later[0] == 200, later)
    wait_for("the later order", lambda: fleet.given_w() < -45_000)
    held.request("POST", "/v1/regions/0/setpoint", body, headers)
    older = held.getresponse().status
    time.sleep(2)
    return verdict(
        soon(lambda: fleet.given_w() < -45_000),
        f"after a confirmed {kind} of {power}, the older setpoint got {older}, "
        f"and the devices give {fleet.given_w() / 1e3:.0f} kW",
    )
