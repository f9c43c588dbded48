"""A feeder is relieved in time, even if its gateway's datagrams don't reach the aggregators."""

import time

from harness import Appliance, Trace

from ..case import Stage, Wrong, timed_case


@timed_case
def lost_loads_move_no_feeder(stage: Stage) -> Wrong | None:
    """One of three gateways loses its UDP to the aggregators. Its feeder's demand then rises to 150% of the limit."""
    homes = [Appliance(500, 3_000, 500) for _ in range(30)]
    cluster, fleet = stage.started([10, 10, 10], appliances=homes)
    if not stage.control:
        owner = cluster.host(f"gateway:{cluster.get('/v1/devices/0')['gateway']}")
        aggregators = map(cluster.host, cluster.named("aggregator"))
        stage.drop(*(f"ip saddr {owner} ip daddr {it} ip protocol udp" for it in aggregators))
    time.sleep(10)
    for home in homes[:10]:
        home.baseline_w = 6_000
    over_s = Trace(fleet.load_w, 8).seconds_with(lambda watts: watts > 40_000)
    evidence = f"the feeder was over its default limit of 40000 W for {over_s:.1f} s of 8"
    return Wrong(evidence, over_s) if over_s > 2.4 else None
