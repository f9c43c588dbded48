"""Each of six gateways reaches only gateway:1, so `status --wait` must not pass. The control breaks no path.

With so many, some gateways don't greet each other.
"""

import time

from ..case import Stage, Wrong, case
from .sparing import stop_after_wait


@case
def wait_misses_cut_of_many_gateways(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([5] * 3, sites={"gateway": [0, 1, 2, 0, 2, 0]})
    others = ", ".join(cluster.host(name) for name in cluster.named("gateway") if name != "gateway:1")
    if not stage.control:
        stage.drop(f"ip saddr {{ {others} }} ip daddr {{ {others} }}")
    time.sleep(20)
    return stop_after_wait(stage, cluster, fleet, "gateway:1")
