"""Devices that state their wait must get it, also beside prompt inverters that have no part in the relief.

A feeder draws 44 kW, and its limit is lowered to 30 kW. Eight devices act after 1.8 s, and say so, and two act at
once. Nine inverters feed in 11 kW each, and could be curtailed. In the control they offer nothing.
"""

from harness import Appliance, Trace

from ..case import Stage, Wrong, timed_case, verdict
from ..dispatch import limit
from .appliances import SOLAR, Waiting, running


@timed_case
def prompt_inverters_overshoot_relief(stage: Stage) -> Wrong | None:
    inverters = [Appliance(-11_000, 0, 0 if stage.control else 11_000, SOLAR) for _ in range(9)]
    loads = [
        *(Waiting(8000, 8000, 0, wait_s=1.8) for _ in range(8)),
        Appliance(0, 4000, 0),
        Appliance(0, 4000, 0),
        Appliance(79_000, 0, 0),
    ]
    cluster, fleet = running(stage, [20], inverters + loads)
    limit(cluster, 30_000, 0)
    load = Trace(lambda: fleet.load_w() / 30_000, 10)
    low_s = load.seconds_with(lambda share: share < 0.8)
    return verdict(
        low_s < 0.5,
        (
            f"the feeder fell to {min(load.values):.0%} of its limit, was under 80% for {low_s:.1f} s, "
            f"and ended at {load.values[-1]:.0%}"
        ),
    )
