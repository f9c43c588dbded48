"""A charger must be told the time, even if it skips heartbeats while it sends other messages, as OCPP allows.

Two have drifted by 3 s, and one of them sends nothing on request. Their readings must be back within 30 s. In the
control they keep the time.
"""

from harness import within

from ..case import Stage, Wrong, timed_case, verdict
from .charger import OFFER_W, Charger
from .site import Site


class Unprompted(Charger):
    def triggers(self, message: str) -> bool:
        return False


@timed_case
def drifted_clock_is_never_set(stage: Stage) -> Wrong | None:
    boxes = [Unprompted("a", skips_heartbeats=True), Charger("b", skips_heartbeats=True)]
    site = Site(stage, boxes, 2 * OFFER_W)
    for box in boxes:
        box.clock_s -= 0 if stage.control else 3
    within(30, lambda: all(abs(it.clock_s) < 1 for it in boxes))
    saved = [len(site.readings(8, number)) for number in (0, 1)]
    shown = [(round(it.clock_s, 1), it.keys["HeartbeatInterval"]) for it in boxes]
    is_right = all(saved) and all(interval == "60" for _, interval in shown)
    return verdict(is_right, f"their clocks' errors and intervals are {shown}; readings in 8 s: {saved}")
