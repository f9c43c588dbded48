"""While the agent restarts, another inverter takes its one's place. It must not be steered in that device's name.

In the control the same inverter stays.
"""

import subprocess
import time

from ..case import Stage, Wrong, case, verdict
from .home import Home
from .plant import Plant
from .sunspec import Inverter, modbus


@case
def restarted_agent_takes_other_inverter(stage: Stage) -> Wrong | None:
    ours, other = (Inverter(Plant(500, -4000, 4000, 60), [701, 702, 704, 713], 4000, serial) for serial in (1, 2))
    home = Home(stage, modbus(units := {1: ours}))
    home.wait_for_reserve("up", 4500)
    home.agent.terminate()
    home.agent.wait()
    units[1] = ours if stage.control else other
    subprocess.Popen(home.agent.args)
    home.activate(1)
    time.sleep(15)
    return verdict(not other.plant.orders, f"the other inverter got {len(other.plant.orders)} orders")
