"""A follower must deliver each reading while one aggregator of two can serve it.

Aggregator 0 hears no gateway, and the follower starts or restarts. In the control it is aggregator 1 that hears none.
"""

import time

from harness import within
from harness.follower import Follower, query, union
from harness.network import cut

from ..case import Stage, Wrong, case, verdict


@case
def follower_stays_with_blind_aggregator(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([10] * 4)
    cut(cluster, [f"aggregator:{int(stage.control)}"], cluster.named("gateway"))
    time.sleep(5)
    follower = Follower(cluster, "follower")
    time.sleep(3)
    acked = {(device, ms) for device, times in fleet.collect(25).items() for ms in times[10:]}
    lacking = set(acked)

    def has_all() -> bool:
        lacking.difference_update(query(f"select device, epoch_ms(time) from {union([follower])}"))
        return not lacking

    within(30, has_all)
    said = follower.log.read_text()
    return verdict(
        not lacking,
        f"30 s after their acks, {len(lacking)} of {len(acked)} readings are not delivered; the follower said: {said}",
    )
