"""During an order, an inverter loses touch with its battery's management, and says so to each read of the charge.

The charge then falls under the reserve. The agent must not go on discharging. In the control it can read the charge.
"""

from harness import wait_for, within

from ..case import Stage, Wrong, case, verdict
from .home import Home
from .plant import Plant
from .sunspec import NO_ANSWER, Inverter, modbus

PATIENCE_S = 30


@case
def busy_charge_never_ages(stage: Stage) -> Wrong | None:
    inverter = Inverter(plant := Plant(0, -4000, 4000, 12), [701, 702, 704, 713], 4000)
    home = Home(stage, modbus({1: inverter}))
    home.wait_for_reserve("up", 4000)
    home.activate(1)
    wait_for("the setpoint", lambda: plant.power_w == -4000, 20)
    if not stage.control:
        inverter.refuse = lambda point, count, written: NO_ANSWER if point == "713.WHRtg" else None
    plant.percent = 5
    return verdict(
        within(PATIENCE_S, lambda: plant.power_w == 0),
        f"{PATIENCE_S} s after its charge fell to 5%, it feeds in {-plant.power_w} W. The log: {home.last_words()}",
    )
