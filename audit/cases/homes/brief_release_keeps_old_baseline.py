"""A battery turns from charging to discharging between two small dips of the frequency."""

import time

from agent.plant import Plant
from harness import Trace, wait_for

from ..case import Stage, Wrong, case
from .scheduled_battery import start_with


@case
def brief_release_keeps_old_baseline(stage: Stage) -> Wrong | None:
    """A low frequency must not make it draw more than on its own schedule. The control has 10 s between the dips."""
    plant = Plant(3000, refresh_s=0.2)
    _, fleet = start_with(stage, plant)

    def set_frequency(mhz: int) -> None:
        plant.hz = mhz / 1000
        for appliance in fleet.appliances.values():
            appliance.true_mhz = mhz

    set_frequency(49_965)
    wait_for("a setpoint", lambda: plant.setpoint_w, 40)
    plant.own_w = -3000
    set_frequency(50_000)
    wait_for("its own schedule", lambda: plant.power_w == -3000, 10)
    time.sleep(10 if stage.control else 3.5)
    set_frequency(49_965)
    if (most_w := max(Trace(lambda: plant.power_w, 8).values)) > -2900:
        return Wrong(f"at 49.965 Hz it went from 3000 W fed in to {most_w:.0f} W drawn, and {plant.power_w:.0f} 8 s on")
    return None
