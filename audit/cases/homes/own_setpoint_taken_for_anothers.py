"""A power cut restarts the agent and its battery, which keeps its setpoint in flash, but not its timer.

The agent must end that setpoint, since the cluster is stopped. In the control only the battery restarts.
"""

import subprocess

from harness import wait_for, within

from ..case import Stage, Wrong, case, verdict
from .home import Home
from .plant import Plant
from .sunspec import Inverter, modbus


@case
def own_setpoint_taken_for_anothers(stage: Stage) -> Wrong | None:
    inverter = Inverter(Plant(0, -5000, 5000, 60), [701, 702, 704, 713], 5000)
    home = Home(stage, modbus({1: inverter}))
    home.wait_for_reserve("up", 5000)
    home.activate(1)
    wait_for("the setpoint", lambda: inverter.plant.power_w == -5000)
    if not stage.control:
        home.agent.kill()
        home.agent.wait()
    with inverter.lock:
        inverter.put(704, WSetRvrtTms=0)
        inverter.obey("704.WSetEna")
    home.cluster.order("emergency-stop")
    if not stage.control:
        subprocess.Popen(home.agent.args, stderr=(stage.folder / "agent.log").open("a"))
    is_released = within(15, lambda: inverter.plant.held_w is None)
    return verdict(is_released, f"15 s after a stop it feeds in {-inverter.plant.power_w} W: {home.last_words()}")
