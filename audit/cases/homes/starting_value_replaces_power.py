"""A value from the start of a transaction must not be saved as the present power.

Behind each periodic sample, the charger repeats the 0 W of `Transaction.Begin`. In the control it lists that first.
"""

from harness import Json

from ..case import Stage, Wrong, case, verdict
from .charger import FULL_W, POWER, Charger
from .site import Site


@case
def starting_value_replaces_power(stage: Stage) -> Wrong | None:
    class Repeating(Charger):
        def values(self) -> list[Json]:
            present = [it | {"context": "Sample.Periodic"} for it in super().values()]
            first = [{"measurand": POWER, "context": "Transaction.Begin", "value": "0"}]
            return first + present if stage.control else present + first

    site = Site(stage, [Repeating()])
    site.wait_for_readings()
    saved_w = site.saved_w()
    return verdict(set(saved_w) == {FULL_W}, f"a car draws {FULL_W} W; saved: {saved_w}")
