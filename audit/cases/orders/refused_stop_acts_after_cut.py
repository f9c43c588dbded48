"""A stop that was refused, because a resume had overtaken it, must not act later.

A site is cut off. A stop with `If-Match` is held up while another stop and a resume succeed. It then gets 503 in that
site, and its retry gets 412 in another. The cut heals. In the control, the stop isn't sent to the site that is cut off.
"""

import time

from harness import network, wait_for
from harness.api import call

from ..case import Stage, Wrong, case, need, verdict
from ..steering import dispatch


@case
def refused_stop_acts_after_cut(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.settled([20])
    dispatch(cluster, 30_000)
    headers = {"If-Match": f'"{cluster.get("/v1/status")["map_version"]}"', "Idempotency-Key": "held"}
    site = [name for name in cluster.nodes if name.endswith(":1")]
    network.cut(cluster, site, set(cluster.nodes) - set(site))
    cluster.order("emergency-stop")
    cluster.order("resume")
    if not stage.control:
        call(cluster, "/v1/emergency-stop", b"", headers, cluster.apis["aggregator:1"])
    status, said, _ = call(cluster, "/v1/emergency-stop", b"", headers)
    need(status == 412, f"the stop got {status}")
    wait_for("the dispatch", lambda: fleet.given_w() > 10_000)
    network.heal()
    cluster.wait_until_healthy()
    time.sleep(5)
    is_stopped = cluster.status()["emergency_stop"]
    return verdict(
        not is_stopped,
        f"the stop got 412: {said['error']}; after the cut, `emergency_stop` is {is_stopped} "
        f"and the fleet gives {fleet.given_w() / 1e3:.0f} of 30 kW",
    )
