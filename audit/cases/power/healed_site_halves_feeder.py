"""A setpoint holds a feeder at its limit. A site with one of its relays is cut off from the other two for 12 s.

Once the cut has healed, the feeder must go on giving what its limit allows. The control never heals the cut.
"""

from harness import Trace, wait_for
from harness.network import cut, heal

from ..case import Stage, Wrong, timed_case, verdict
from ..steering import LIMIT_W, limit


@timed_case
def healed_site_halves_feeder(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([40], sites=dict.fromkeys(["relay", "controller", "aggregator"], (0, 1, 2)))
    limit(cluster, fleet)
    cluster.order("setpoint", "all", "--activation=-1", "--for-s", "600")
    fleet.collect(25)
    site = [name for name in cluster.nodes if name.endswith(":0")]
    cut(cluster, site, set(cluster.nodes) - set(site))
    Trace(fleet.load_w, 12)
    wait_for("the limit", lambda: 0.9 * LIMIT_W < fleet.load_w() <= LIMIT_W, 60)
    if not stage.control:
        heal()
    load = Trace(fleet.load_w, 40)
    low_s = load.seconds_with(lambda watts: watts < 0.8 * LIMIT_W)
    return verdict(
        low_s < 1,
        f"the feeder was under 80% of its limit for {low_s:.1f} of 40 s, down to {min(load.values) / LIMIT_W:.0%}",
    )
