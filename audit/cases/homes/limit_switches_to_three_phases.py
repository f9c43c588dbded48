"""An order to draw less must not make a charger draw more.

A standing profile keeps a charger that can switch phases on one, at 16 A. In the control the car itself has one phase.
"""

from harness import Trace, within

from ..case import Stage, Wrong, case, verdict
from .charger import FULL_W, OFFER_W, Charger, Profile
from .site import Site


@case
def limit_switches_to_three_phases(stage: Stage) -> Wrong | None:
    box = Charger(profiles=[Profile(0, [(0, 16, 1)])], car_phases=1 if stage.control else 3)
    site = Site(stage, [box], OFFER_W // 3)
    site.activate(0.5)
    most_w = max(Trace(lambda: box.power_w, 25).values)
    follows = within(20, lambda: box.power_w == 2530)
    return verdict(
        most_w <= FULL_W / 3 and follows, f"ordered from 3680 to 2530 W, it draws up to {most_w:.0f} W: {box}"
    )
