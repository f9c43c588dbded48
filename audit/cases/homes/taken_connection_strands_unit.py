"""Two inverters share an address that takes two connections. The second's breaks, and another client takes its place.

The address now takes only one of the agent's, so its units must share that. In the control no other client comes.
"""

import socket
import time

from harness import wait_for

from ..case import Stage, Wrong, timed_case, verdict
from .home import Home
from .plant import Plant
from .sunspec import ILLEGAL_ADDRESS, Inverter, modbus


@timed_case
def taken_connection_strands_unit(stage: Stage) -> Wrong | None:
    units = {unit: Inverter(Plant(0, -4000, 4000, 60), [701, 702, 704, 713], 4000, unit) for unit in (1, 2)}
    address = modbus(units, connections=2)
    home = Home(stage, *(f"{address}sunspec.unit = {unit}" for unit in units))
    home.wait_for_reserve("up", 8000)
    refusals = iter([ILLEGAL_ADDRESS])
    units[2].refuse = lambda point, count, written: next(refusals, None) if point == "701.ACType" else None
    wait_for("the break", lambda: "it refuses a read" in home.log(), 10)
    with socket.socket() as other:
        if not stage.control:
            other.connect(("127.0.0.1", int(address.rpartition(":")[2].rstrip('"\n'))))
        time.sleep(20)
        count = len(home.readings(5, 1))
    return verdict(count >= 4, f"20 s later, {count} of 5 readings are saved. The log: {home.last_words()}")
