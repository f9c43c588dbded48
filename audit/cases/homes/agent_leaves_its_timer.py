"""The agent caps an inverter, is killed, and starts again. Once the order ends, model 123 must be as it was found.

Otherwise the agent's timer ends any limit that the owner writes later. The control gives no order.
"""

import subprocess

from harness import wait_for, within

from ..case import Stage, Wrong, case, verdict
from .home import Home
from .plant import Plant
from .sunspec import Inverter, modbus


@case
def agent_leaves_its_timer(stage: Stage) -> Wrong | None:
    inverter = Inverter(Plant(-5000, -5000, 0), [103, 121, 123], 5000)
    inverter.put(123, WMaxLimPct=8000, WMaxLimPct_RvrtTms=600)

    def settings() -> dict[str, float]:
        return {it: inverter.get(f"123.{it}") for it in ("WMaxLimPct", "WMaxLimPct_RvrtTms", "WMaxLim_Ena")}

    found, home = settings(), Home(stage, modbus({1: inverter}))
    home.wait_for_reserve("down", 5000)
    if not stage.control:
        home.activate(-0.5)
        wait_for("the cap", lambda: inverter.plant.power_w == -2500)
    home.agent.kill()
    home.agent.wait()
    home.activate(0)
    subprocess.Popen(home.agent.args)
    return verdict(within(20, lambda: settings() == found), f"it found {found}, and left {settings()}")
