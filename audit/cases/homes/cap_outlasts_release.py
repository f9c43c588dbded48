"""An inverter never turns `WMaxLim_Ena` off. At an emergency stop, the agent must lift its cap all the same.

In the control the switch works.
"""

from harness import wait_for

from ..case import Stage, Wrong, case, verdict
from .home import Home
from .plant import Plant
from .sunspec import Inverter, modbus


class AlwaysOn(Inverter):
    def obey(self, switch: str) -> None:
        self.put(123, WMaxLim_Ena=1)
        super().obey(switch)


@case
def cap_outlasts_release(stage: Stage) -> Wrong | None:
    plant = Plant(-5000, -5000, 0)
    home = Home(stage, modbus({1: (Inverter if stage.control else AlwaysOn)(plant, [103, 121, 123], 5000)}))
    home.wait_for_reserve("down", 5000)
    home.activate(-0.5)
    wait_for("the cap", lambda: plant.power_w == -2500)
    home.cluster.order("emergency-stop")
    wait_for("full power", lambda: plant.power_w == -5000)
    return verdict(plant.setpoint_w != -2500, f"the last setpoint that it was given is {plant.setpoint_w} W")
