"""An inverter obeys a write at once, but shows it to reads 0.5 s later. It must follow its first order within 8 s."""

import struct
import time
from collections.abc import Sequence

from harness import within

from ..case import Stage, Wrong, timed_case, verdict
from .home import Home
from .plant import Plant
from .sunspec import Inverter, modbus


class Lagging(Inverter):
    earlier: Sequence[tuple[float, int, int]] = ()
    """Until when a register shows which old word."""

    def answer(self, request: bytes) -> bytes:
        code, at, count = struct.unpack_from(">BHH", request)
        places, now = range(at - 40_000, at - 40_000 + (1 if code == 6 else count)), time.monotonic()
        if code != 3:
            self.earlier = [(now + 0.5, it, self.words[it]) for it in places] + list(self.earlier)
        body = bytearray(super().answer(request))
        for until, place, word in self.earlier if body[0] == 3 else ():
            if now < until and place in places:
                struct.pack_into(">H", body, 2 + 2 * places.index(place), word)
        return bytes(body)


@timed_case
def late_read_back(stage: Stage) -> Wrong | None:
    plant = Plant(500, -4000, 4000, 60)
    home = Home(stage, modbus({1: (Inverter if stage.control else Lagging)(plant, [701, 702, 704, 713], 4000)}))
    home.wait_for_reserve("up", 4500)
    home.activate(1)
    began = time.monotonic()
    within(80, lambda: plant.power_w == -4000)
    took_s = time.monotonic() - began
    return verdict(
        took_s < 8,
        f"offered with 4500 W and told to feed in 4000 W, it feeds in {-plant.power_w} W after {took_s:.0f} s",
    )
