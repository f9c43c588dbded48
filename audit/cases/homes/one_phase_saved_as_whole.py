"""A charger's saved power must be that of all its phases.

It gives each phase in an entry of its own, dated 20 ms apart. In the control the three entries have one date.
"""

from harness import Json

from ..case import Stage, Wrong, case, verdict
from .charger import CURRENT, FULL_W, POWER, VOLTS, Charger, date
from .site import Site


@case
def one_phase_saved_as_whole(stage: Stage) -> Wrong | None:
    class Phased(Charger):
        def entries(self) -> list[Json]:
            now, apart_s = self.now(), 0 if stage.control else 0.02
            figures = {POWER: self.amps * VOLTS, CURRENT: self.amps}
            return [
                {
                    "timestamp": date(now - apart_s * (3 - phase), "milliseconds"),
                    "sampledValue": [
                        {"measurand": key, "phase": f"L{phase}", "value": str(it)} for key, it in figures.items()
                    ],
                }
                for phase in (1, 2, 3)
            ]

    site = Site(stage, [Phased()])
    site.wait_for_readings()
    saved_w = site.saved_w()
    return verdict(set(saved_w) == {FULL_W}, f"a car draws {FULL_W} W; saved: {saved_w}")
