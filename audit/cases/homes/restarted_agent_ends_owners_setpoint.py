"""The agent has steered two batteries and given them back. Later it loses power, and their owner sets them meanwhile.

One gets a setpoint, and the other a ban on discharging. The agent must leave both when it returns. In the control it
was ended in order.
"""

import subprocess
import time
from signal import SIGKILL, SIGTERM

from harness import wait_for

from ..case import Stage, Wrong, case, verdict
from .home import Home
from .plant import Plant
from .sunspec import Inverter, modbus


@case
def restarted_agent_ends_owners_setpoint(stage: Stage) -> Wrong | None:
    new, old = (Inverter(Plant(0, -4000, 4000, 60), it, 4000) for it in ([701, 702, 704, 713], [103, 124]))
    home = Home(stage, modbus({1: new}), modbus({1: old}))
    home.wait_for_reserve("up", 8000)
    home.activate(0.5)
    wait_for("the setpoints", lambda: new.plant.held_w and old.plant.held_w, 20)
    home.cluster.order("clear-setpoint", "0")
    wait_for("the releases", lambda: new.get("704.WSetRvrtTms") == old.get("124.InOutWRte_RvrtTms") == 0, 20)
    time.sleep(10)
    home.agent.send_signal(SIGTERM if stage.control else SIGKILL)
    home.agent.wait()
    new.put(704, WSet=-1234, WSetEna=1)
    old.put(124, OutWRte=0, InWRte=10_000, StorCtl_Mod=2)
    subprocess.Popen(home.agent.args)
    time.sleep(6)
    switches = [new.get("704.WSetEna"), old.get("124.StorCtl_Mod")]
    return verdict(switches == [1, 2], f"the owner left WSetEna and StorCtl_Mod at [1, 2], and they are {switches}")
