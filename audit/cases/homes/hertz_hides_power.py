"""A value that the agent has no use for must not cost a charger its readings.

Its values include the frequency in `Hertz`, a unit that OCPP 1.6's errata added. In the control that has no unit.
"""

from harness import Json, within

from ..case import Stage, Wrong, case, verdict
from .charger import FULL_W, Charger
from .site import Site


@case
def hertz_hides_power(stage: Stage) -> Wrong | None:
    class Measuring(Charger):
        def values(self) -> list[Json]:
            unit = {} if stage.control else {"unit": "Hertz"}
            return [*super().values(), {"measurand": "Frequency", "value": "50.01"} | unit]

    site = Site(stage, [Measuring()])
    within(40, lambda: "its readings are saved" in site.log())
    saved_w = site.saved_w()
    return verdict(set(saved_w) == {FULL_W}, f"saved in 8 s: {saved_w}")
