"""Two inverters are units 1 and 2 behind one address, which takes one connection. Both must report and be offered."""

from ..case import Stage, Wrong, timed_case, verdict
from .home import Home
from .plant import Plant
from .sunspec import Inverter, modbus


@timed_case
def two_units_one_connection(stage: Stage) -> Wrong | None:
    units = {unit: Inverter(Plant(-3000, -3000, 0), [103, 121, 123], 5000, serial=unit) for unit in (1, 2)}
    address = modbus(units, connections=2 if stage.control else 1)
    home = Home(stage, *(f"{address}sunspec.unit = {unit}" for unit in units))
    is_offered = home.offers("down", 6000, 30)
    saved = [len(home.readings(5, it)) for it in (0, 1)]
    return verdict(
        is_offered and min(saved) >= 3,
        f"their readings in 5 s: {saved}; the reserve down is {home.reserve('down')} of 6000 W",
    )
