"""The controllers lose the aggregators, and with them the feeders' loads, just as a dispatch has been raised."""

import time

from harness import Trace, network
from harness.api import call

from ..case import Stage, Wrong, need, timed_case, verdict
from .appliances import Waiting

BEFORE_W, AFTER_W = 20_400, 30_000


@timed_case
def frozen_loads_inflate_dispatch(stage: Stage) -> Wrong | None:
    """The batteries must give under 140% of it, and be within 5% from 20 s on. The control has no cut."""
    # They wait, so the cut surely comes before they change.
    cluster, fleet = stage.settled([10, 10, 10], appliances=[Waiting(wait_s=0.3) for _ in range(30)])

    def dispatch(watts: int) -> None:
        status, reply, _ = call(cluster, "/v1/regions/0/dispatch", {"mw": watts / 1e6, "for_s": 600})
        need(status == 200, reply)

    dispatch(BEFORE_W)
    time.sleep(6)
    need(abs(fleet.given_w() / BEFORE_W - 1) < 0.05, f"the first dispatch gets {fleet.given_w():.0f} W")
    dispatch(AFTER_W)
    if not stage.control:
        network.cut(cluster, cluster.named("aggregator"), cluster.named("controller"))
    share = Trace(lambda: fleet.given_w() / AFTER_W, 25)
    over_s, last = share.seconds_with(lambda it: it > 1.4), share.values[-1]
    return verdict(
        not over_s and abs(last - 1) < 0.05,
        f"the dispatch got up to {max(share.values):.0%}, over 140% for {over_s:.1f} s, and {last:.0%} after 25 s",
    )
