"""Four feeders want 36 kW each, and are relieved to 24 kW. A quarter of their devices obey, but reach no gateway.

The gateways die and return in turn. The demand is steady, so no feeder may pass its limit. In the control all devices
reach the gateways.
"""

import time
from signal import SIGKILL

from harness import Appliance, Trace

from ..case import Stage, Wrong, need, timed_case, verdict

FEEDERS, SIZE, LIMIT_W = 4, 12, 24_000


@timed_case
def failover_drops_relief_of_unheard(stage: Stage) -> Wrong | None:
    homes = [Appliance(3_000) for _ in range(FEEDERS * SIZE)]
    cluster, fleet = stage.started([SIZE] * FEEDERS, appliances=homes)

    def highest_w() -> float:
        return max(map(fleet.load_w, range(FEEDERS)))

    for feeder in range(FEEDERS):
        cluster.order("feeder-limit", str(feeder), "--watts", str(LIMIT_W))
    if not stage.control:
        gateways = cluster.gateway_ports()
        fleet.delay_s = lambda device, port: None if device % 4 == 0 and port in gateways else 0
    time.sleep(6)
    need(max(Trace(highest_w, 2).values) <= LIMIT_W, "a feeder is not relieved")
    peaks_w = []
    for gateway in cluster.named("gateway") * 2:
        cluster.end_nodes(SIGKILL, gateway)
        loads_w = Trace(highest_w, 2).values
        cluster.start_nodes(gateway)
        peaks_w.append(round(max(loads_w + Trace(highest_w, 4.5).values)))
    return verdict(max(peaks_w) <= LIMIT_W, f"with a limit of {LIMIT_W} W, the failovers had peaks of {peaks_w} W")
