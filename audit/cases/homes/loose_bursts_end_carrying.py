"""A charger publishes its whole state every 2 s, twice, 300 ms apart.

It draws 11 kW throughout, and its feeder must show that. In the control it publishes once each time.
"""

from ..case import Stage, Wrong, timed_case
from .bursts_end_carrying import in_bursts


@timed_case
def loose_bursts_end_carrying(stage: Stage) -> Wrong | None:
    return in_bursts(stage, 0.3)
