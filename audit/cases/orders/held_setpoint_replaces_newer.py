"""A setpoint that was held up on its way must not replace one that was decided 4 s later.

The sender does as docs/integrate/api.md says: `Given-At` is the `Cluster-Time` of its last reply. The held setpoint got
no reply, so both have the same. In the control, the sender gets another reply between the two.
"""

import http.client
import time

from harness import soon
from harness.api import call, now_ms

from ..case import Stage, Wrong, case, verdict
from ..market import trading


@case
def held_setpoint_replaces_newer(stage: Stage) -> Wrong | None:
    cluster, fleet = trading(stage)
    path = "/v1/regions/0/stream"
    given = call(cluster, path, {"mw": 0}, {"Given-At": str(now_ms(cluster))})[2]["Cluster-Time"]
    time.sleep(4)
    held, body = http.client.HTTPConnection(cluster.api.removeprefix("http://")), b'{"mw": 0.05}'
    held.request(
        "POST",
        path,
        headers={
            "Authorization": f"Bearer {cluster.token}",
            "Given-At": given,
            "Idempotency-Key": "older",
            "Content-Length": str(len(body)),
        },
    )
    time.sleep(4)
    given = str(now_ms(cluster)) if stage.control else given
    newer = call(cluster, path, {"mw": -0.05}, {"Given-At": given, "Idempotency-Key": "newer"})[0]
    time.sleep(2)
    before = fleet.given_w()
    held.send(body)
    older = held.getresponse().status
    time.sleep(2)
    return verdict(
        newer != 200 or soon(lambda: fleet.given_w() < 0),
        f"the newer -50 kW got {newer} and gave {before / 1e3:.0f} kW; the older +50 kW then got {older}, "
        f"and the devices give {fleet.given_w() / 1e3:.0f} kW",
    )
