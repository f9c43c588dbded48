"""An inverter's dongle drops requests in the first 0.5 s of each connection. The agent must get through within 60 s."""

from ..case import Stage, Wrong, case, verdict
from .home import Home
from .plant import Plant
from .sunspec import Inverter, modbus


@case
def asks_too_soon(stage: Stage) -> Wrong | None:
    inverter = Inverter(Plant(-3000, -3000, 0), [103, 121, 123], 5000)
    home = Home(stage, modbus({1: inverter}, deaf_s=0 if stage.control else 0.5) + "sunspec.unit = 1")
    is_offered, saved = home.offers("down", 3000, 60), len(home.readings(5))
    return verdict(
        is_offered and saved,
        f"{saved} readings in 5 s, reserve down {home.reserve('down')} of 3000 W; log: {home.last_words()}",
    )
