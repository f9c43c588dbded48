"""A relieved feeder must stay at 80 to 100% of its limit.

It has eight chargers that send values only every 5 s, all in step. In the control they do so every 2 s.
"""

from ..case import Stage, Wrong, timed_case
from .charger import Charger
from .chargers_swing_at_limit import holds_steady


@timed_case
def seldom_meters_swing_feeder(stage: Stage) -> Wrong | None:
    return holds_steady(
        stage, [Charger(f"box{number}", fixed_meter_s=2 if stage.control else 5) for number in range(8)]
    )
