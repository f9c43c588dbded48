"""A charger must be told the time, even if it skips heartbeats while it sends other messages, as OCPP allows.

Its clock has drifted by 3 s, and its readings must be back within 30 s. In the control it keeps the time.
"""

from harness import within

from ..case import Stage, Wrong, timed_case, verdict
from .charger import OFFER_W, Charger
from .site import Site


@timed_case
def drifted_clock_is_never_set(stage: Stage) -> Wrong | None:
    site = Site(stage, [box := Charger(skips_heartbeats=True)], OFFER_W)
    box.clock_s -= 0 if stage.control else 3
    within(30, lambda: abs(box.clock_s) < 1)
    saved_w = site.saved_w()
    return verdict(saved_w, f"its clock is off by {box.clock_s:+.1f} s, and {len(saved_w)} readings are saved in 8 s")
