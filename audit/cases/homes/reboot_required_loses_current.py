"""The agent must take no measurand out of a charger's values.

The charger sends power and current already. It answers a change of its measurands with RebootRequired, which means
that the change is saved, and it is then rebooted twice. In the control it answers Accepted.
"""

import time

from ..case import Stage, Wrong, timed_case, verdict
from .charger import CURRENT, ENERGY, MEASURANDS, OFFER_W, POWER, Charger
from .site import Site

SENT = f"{ENERGY},{POWER},{CURRENT}"


@timed_case
def reboot_required_loses_current(stage: Stage) -> Wrong | None:
    class Deferring(Charger):
        pending = SENT

        def configure(self, key: str, value: str) -> str:
            if key == MEASURANDS:
                self.pending = value
            return super().configure(key, value) if key != MEASURANDS or stage.control else "RebootRequired"

    box = Deferring()
    box.keys[MEASURANDS] = SENT
    site = Site(stage, [box], OFFER_W)
    for _ in range(2):
        box.keys[MEASURANDS] = box.pending
        box.do(box.reboot())
        time.sleep(10)
    offers = site.offers("up", OFFER_W)
    return verdict(
        offers and box.pending == SENT, f"it is set to send {box.pending}, and offers {site.reserve('up')} W"
    )
