"""An inverter refuses a read that starts or ends inside a point. The agent must still read its model 701."""

from ..case import Stage, Wrong, case, verdict
from .home import Home
from .plant import Plant
from .sunspec import ILLEGAL_ADDRESS, Inverter, modbus


@case
def read_splits_a_point(stage: Stage) -> Wrong | None:
    inverter, refused = Inverter(Plant(500, -4000, 4000, 60), [701, 702, 704, 713], 4000), set()

    def refuse(point: str | None, count: int, _written: list[int]) -> int | None:
        if not point or inverter.places[point][0] + count not in {*inverter.names, len(inverter.words)}:
            refused.add(f"{count} registers from {point}")
            return ILLEGAL_ADDRESS
        return None

    if not stage.control:
        inverter.refuse = refuse
    home = Home(stage, modbus({1: inverter}))
    is_offered, saved = home.offers("up", 4500, 25), home.readings(5)
    return verdict(
        is_offered and saved,
        f"{len(saved)} readings in 5 s, reserve up {home.reserve('up')} of 4500 W; refused: {sorted(refused)}",
    )
