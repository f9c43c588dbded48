"""A relieved feeder must stay at 80 to 100% of its limit.

It has eight chargers whose cars follow a limit after 4.5 s. In the control they take 1 s.
"""

from ..case import Stage, Wrong, timed_case
from .charger import Charger
from .chargers_swing_at_limit import holds_steady


@timed_case
def slow_cars_swing_feeder(stage: Stage) -> Wrong | None:
    return holds_steady(stage, [Charger(f"box{number}", react_s=1 if stage.control else 4.5) for number in range(8)])
