"""Relief that is due and has not come must be made up for, also beside unheard devices that have no part in it.

10 chargers give 70% of their claim, and would take a feeder to twice its limit. 10 inverters, which can only be
curtailed, reach no gateway. In the control they do.
"""

import time

from harness import Trace

from ..case import Stage, Wrong, timed_case, verdict
from ..dispatch import limit
from .appliances import CHARGER, Weak, inverter, mark, running


@timed_case
def unheard_inverters_hide_weak_relief(stage: Stage) -> Wrong | None:
    inverters = [inverter(5000) for _ in range(10)]
    cluster, fleet = running(
        stage, [20, 10], [*inverters, *(Weak(11_000, 11_000, 0, CHARGER, up=0.7) for _ in range(10))]
    )
    ports = set() if stage.control else cluster.gateway_ports()
    fleet.delay_s = lambda device, port: None if device < 10 and port in ports else 0
    time.sleep(5)
    limit(cluster, 30_000, 0)
    time.sleep(8)
    load = Trace(lambda: fleet.load_w() / 30_000, 25)
    over_s = load.seconds_with(lambda share: share > 1.005)
    evidence = (
        f"from 8 to 33 s the feeder drew {min(load.values):.0%} to {max(load.values):.0%}, "
        f"and was overloaded for {over_s:.1f} s"
    )
    return verdict(over_s < 1, f"{evidence}; its order is {fleet.devices[10].order}, and its mark {mark(cluster)}")
