"""An inverter changes W 250 ms before W_SF. A reading of six times its rating must not be saved as its power."""

import time

from ..case import Stage, Wrong, case, verdict
from .home import Home
from .plant import Plant
from .sunspec import Inverter, modbus


class Tearing(Inverter):
    """It feeds in about 3277 W, where the finer of its two scales just overflows."""

    def __init__(self, tears: bool) -> None:
        self.tears = tears
        super().__init__(Plant(-3277, -3277, 0), [103, 120, 121, 123], 5000)

    def measure(self, count: int) -> None:
        watts, factor = (3290, 0) if count % 4 < 2 else (3260, -1)
        with self.lock:
            self.put(103, W=watts / 10**factor, Hz=5000, Hz_SF=-2, PhVphA=230 + count % 7, V_SF=0)
            if not self.tears:
                self.put(103, W_SF=factor)
        time.sleep(0.25)
        self.put(103, W_SF=factor)


@case
def torn_scale_factor(stage: Stage) -> Wrong | None:
    home = Home(stage, modbus({1: Tearing(not stage.control)}))
    home.wait_for_readings()
    saved = [row["power_w"] for row in home.readings(20)]
    beyond = [watts for watts in saved if abs(watts) > 10_000]
    return verdict(
        len(saved) >= 8 and not beyond,
        f"rated 5000 W, feeding in 3260 to 3290 W: {len(beyond)} of {len(saved)} saved readings "
        f"are over twice the rating; values {sorted(set(saved))}",
    )
