"""A takeover leaves a relieved feeder within its limit, even if the standby could not hear the holder."""

from signal import SIGKILL

from harness import Appliance, Trace

from ..case import NoVerdict, Stage, Wrong, timed_case
from ..dispatch import limit


@timed_case
def untold_standby_drops_relief(stage: Stage) -> Wrong | None:
    """30 batteries would draw 75 kW, and are relieved to 25 kW. The controllers are cut apart, and the holder dies."""
    cluster, fleet = stage.started([30], appliances=[Appliance(2_500) for _ in range(30)])
    limit(cluster, 25_000, 0)
    fleet.collect(25)
    if not stage.control:
        one, other = map(cluster.host, cluster.named("controller"))
        stage.drop(f"ip saddr {one} ip daddr {other}", f"ip saddr {other} ip daddr {one}")
    if max(Trace(fleet.load_w, 6).values) > 25_000:
        raise NoVerdict("the feeder was over its limit before the holder died")
    cluster.end_nodes(SIGKILL, f"controller:{cluster.status()['regions'][0]['controller']}")
    load = Trace(fleet.load_w, 4)
    peak_w, over_s = max(load.values), load.seconds_with(lambda watts: watts > 25_000)
    evidence = f"the takeover took a feeder of 25000 W to {peak_w:.0f} W, and over its limit for {over_s:.1f} s"
    return Wrong(evidence, peak_w / 25_000) if peak_w > 25_000 else None
