"""A battery that discharges by its own schedule is ordered to discharge a little less."""

import time

from agent.plant import Plant
from harness import wait_for

from ..case import Stage, Wrong, case
from .scheduled_battery import start_with


@case
def baseline_drains_reserve(stage: Stage) -> Wrong | None:
    """No setpoint may discharge it below its reserve of 10%. In the control it idles, and is ordered to discharge."""
    own_w, activation = (0, "0.575") if stage.control else (-3000, "-0.1")
    plant = Plant(own_w, percent=12, refresh_s=0.2, haste=0)
    cluster, _ = start_with(stage, plant, "delay_ms = 400\n")
    cluster.order("setpoint", "0", f"--activation={activation}", "--for-s", "300")
    wait_for("the order", lambda: plant.power_w == -2300, 40)

    # Left to itself, it would rest from here on.
    plant.own_w, plant.haste = 0, 100
    time.sleep(12)
    if (plant.percent or 0) < 8:
        return Wrong(f"the agent holds it at {plant.power_w:.0f} W with {plant.percent:.1f}% left")
    return None
