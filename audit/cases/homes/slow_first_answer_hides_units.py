"""Two inverters share an address, which takes 1.3 s over the first request of each connection. Both must be offered."""

import threading
import time

from ..case import Stage, Wrong, case, verdict
from .home import Home
from .plant import Plant
from .sunspec import Inverter, modbus


@case
def slow_first_answer_hides_units(stage: Stage) -> Wrong | None:
    connection = threading.local()

    def warm_up(*_request: object) -> None:
        if not stage.control and not hasattr(connection, "is_warm"):
            connection.is_warm = True
            time.sleep(1.3)

    units = {unit: Inverter(Plant(-3000, -3000, 0), [103, 121, 123], 5000, serial=unit) for unit in (1, 2)}
    for inverter in units.values():
        inverter.refuse = warm_up
    address = modbus(units)
    home = Home(stage, *(f"{address}sunspec.unit = {unit}" for unit in units))
    return verdict(
        home.offers("down", 6000, 45),
        f"after 45 s the reserve down is {home.reserve('down')} of 6000 W; log: {home.last_words()}",
    )
