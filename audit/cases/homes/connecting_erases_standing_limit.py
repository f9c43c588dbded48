"""A charger must not draw more, or lose a profile, because it has connected to the agent. No order is given.

An installer has left default profiles of 10 A, at every stack level. In the control there is one, at level 0.
"""

from ..case import Stage, Wrong, case, verdict
from .charger import VOLTS, Charger, Profile
from .site import Site


@case
def connecting_erases_standing_limit(stage: Stage) -> Wrong | None:
    standing = [Profile(level, [(0, 10, 3)], id=level) for level in range(1 if stage.control else 9)]
    site = Site(stage, [box := Charger(profiles=list(standing))])
    offers = site.offers("up", 4 * 3 * VOLTS, 60)
    site.agent.terminate()
    site.agent.wait(30)
    return verdict(offers and box.profiles == standing, f"it offered 4 A: {offers}. It is left with {box.profiles}")
