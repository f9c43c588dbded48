"""What a dispatch has learned of one direction doesn't enlarge a later dispatch in the other."""

import time

from harness import Appliance

from ..case import Stage, Wrong, case
from ..dispatch import dispatch, usual_w


class WeakUpwards(Appliance):
    def follow(self, order: int) -> None:
        self.true_w = (0.68 if order > 0 else 1) * self.wanted_w(order)


@case
def gain_carries_over_to_other_direction(stage: Stage) -> Wrong | None:
    """Batteries discharge with 68% of their claim, and charge with all. A dispatch of -1.5 kW replaces one of 20 kW."""
    cluster, fleet = stage.started([30], appliances=[WeakUpwards() for _ in range(30)])
    if not stage.control:
        dispatch(cluster, 20_000)
    fleet.collect(35)
    dispatch(cluster, -1_500)
    time.sleep(20)
    given_w = usual_w(fleet)
    evidence = f"20 s after it was given, a dispatch of -1500 W gets {given_w:.0f} W"
    return Wrong(evidence, given_w / -1_500) if given_w < 1.05 * -1_500 else None
