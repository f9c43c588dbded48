"""The inverter answers "busy" to the release of an emergency stop, once. The agent must send it again."""

import time

from harness import wait_for

from ..case import Stage, Wrong, timed_case, verdict
from .home import Home
from .plant import Plant
from .sunspec import BUSY, Inverter, modbus


@timed_case
def drops_busy_release(stage: Stage) -> Wrong | None:
    plant, asked = Plant(500, -4000, 4000, 60), []
    inverter = Inverter(plant, [701, 702, 704, 713], 4000)
    home = Home(stage, modbus({1: inverter}))
    home.wait_for_reserve("up", 4500)
    home.activate(1)
    wait_for("a renewal", lambda: len(plant.orders) > 3 and time.monotonic() - plant.orders[-1][0] < 0.2, 20)

    def refuse(point: str | None, _count: int, written: list[int]) -> int | None:
        if (point, written[:1]) == ("704.WSetEna", [0]):
            asked.append(time.monotonic())
            return BUSY if len(asked) == 1 and not stage.control else None
        return None

    inverter.refuse = refuse
    home.cluster.order("emergency-stop")
    wait_for("its own schedule", lambda: asked and plant.power_w == 500, 20)
    lasted_s, by_agent = time.monotonic() - asked[0], plant.setpoint_w is None
    time.sleep(5)
    return verdict(
        by_agent and lasted_s < 1.5,
        f"it fed in 4000 W for {lasted_s:.1f} s after the stop had reached the agent, until "
        f"{'a release' if by_agent else 'its own timer'} ended that; releases sent: {len(asked)}",
    )
