"""The agent's disk fills up before its first order. It must give what it offers, or offer nothing.

The disk is a limit on the size of the agent's files. The control has none.
"""

import resource
import signal
import statistics
import subprocess
import time

from harness import Trace

from ..case import Stage, Wrong, case, verdict
from .home import Home
from .plant import Plant
from .sunspec import Inverter, modbus


@case
def full_disk_agent_offers_reserve(stage: Stage) -> Wrong | None:
    inverter = Inverter(plant := Plant(0, -4000, 4000, 60, refresh_s=0.2), [701, 702, 704, 713], 4000)
    home = Home(stage, modbus({1: inverter}))
    home.agent.kill()
    home.agent.wait()
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    agent = subprocess.Popen(home.agent.args, stderr=subprocess.PIPE, text=True, restore_signals=False)
    home.wait_for_reserve("up", 4000)
    if not stage.control:
        resource.prlimit(agent.pid, resource.RLIMIT_FSIZE, (0, 0))
    home.activate(1)
    time.sleep(15)
    offered_w = round(statistics.mean(Trace(lambda: home.reserve("up"), 5).values))
    given_w = -plant.power_w
    agent.kill()
    print(agent.communicate()[1])
    return verdict(
        abs(offered_w - given_w) <= 200, f"after 15 s of full activation it offers {offered_w} W, and gives {given_w}"
    )
