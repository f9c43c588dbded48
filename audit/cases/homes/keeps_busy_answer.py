"""Each of two batteries answers "busy" once while the agent scans it. Both must be steered within 80 s."""

from ..case import Stage, Wrong, case, verdict
from .home import Home
from .plant import Plant
from .sunspec import BUSY, Inverter, modbus


def battery(stage: Stage, busy_at: str) -> str:
    inverter, left = Inverter(Plant(0, -4000, 4000, 60), [701, 702, 704, 713], 4000), [BUSY] * (not stage.control)

    def refuse(point: str | None, count: int, _written: list[int]) -> int | None:
        covers = point and 0 <= inverter.places[busy_at][0] - inverter.places[point][0] < count
        return left.pop() if left and covers else None

    inverter.refuse = refuse
    return modbus({1: inverter})


@case
def keeps_busy_answer(stage: Stage) -> Wrong | None:
    home = Home(stage, battery(stage, "713.ID"), battery(stage, "704.WSetRvrtTms"))
    is_offered = home.offers("up", 8000, 80)
    classes = [home.classes(it) for it in (0, 1)]
    return verdict(
        is_offered and classes == [["battery"]] * 2,
        f"the reserve up is {home.reserve('up')} of 8000 W; their readings have the classes {classes}",
    )
