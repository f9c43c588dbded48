"""A solar park of 103 kW is just beyond its feeder's rating. It loses its way to the relays, and all servers restart.

Only its readings now tell of it. No push may take the feeder past its limit of 110 kW, and under a limit of 60 kW the
feeder must be marked. In the control the park reaches the relays.
"""

import time
from signal import SIGKILL

from harness import Appliance, Trace, wait_for, within

from ..case import Stage, Wrong, case, verdict
from ..dispatch import limit
from ..steering import batteries

HOMES, LIMIT_W = 19, 110_000


@case
def ungreeted_park_hides_overload(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([HOMES + 1], appliances=batteries(HOMES))
    limit(cluster, LIMIT_W, 0)
    fleet.appliances[HOMES] = Appliance(-103_000, 0, 103_000, kind=3)
    fleet.switch_on([HOMES])
    fleet.collect(10)
    relays = set() if stage.control else set(map(cluster.port, cluster.named("relay")))
    fleet.delay_s = lambda device, port: None if device == HOMES and port in relays else 0
    cluster.end_nodes(SIGKILL, *cluster.nodes)
    cluster.start()
    fleet.collect(25)
    wait_for("commands", lambda: fleet.commanded() >= HOMES)

    fleet.set_hz(49.8)
    time.sleep(2)
    fed_w = max(Trace(lambda: -fleet.load_w(), 3).values)
    fleet.set_hz(50)
    limit(cluster, 60_000, 0)

    def marks() -> list[str]:
        return [it["mark"] for it in cluster.get("/v1/regions/0").get("marked_loads", [])]

    is_marked = within(10, lambda: marks() in (["at_risk"], ["overloaded"]))
    return verdict(
        fed_w <= LIMIT_W and is_marked,
        f"a push took the feeder to {fed_w / LIMIT_W:.0%}. At {-fleet.load_w() / 60_000:.0%} its marks are {marks()}",
    )
