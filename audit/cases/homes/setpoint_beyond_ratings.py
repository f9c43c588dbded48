"""One wild sample just before an order must not become a setpoint beyond the ratings, or turn the order round."""

import threading
import time

from ..case import Stage, Wrong, case, verdict
from .broker import Broker
from .home import Home
from .plant import Plant


@case
def setpoint_beyond_ratings(stage: Stage) -> Wrong | None:
    broker, plant, armed, sent = (
        Broker(stage.folder),
        Plant(500, -4000, 4000, 60, refresh_s=1.5),
        threading.Event(),
        threading.Event(),
    )

    def send(_count: int) -> None:
        is_due = armed.is_set() and not sent.is_set()
        broker.publish("b/state", {"w": 65_535 if is_due and not stage.control else plant.power_w, "hz": 50, "soc": 60})
        if is_due:
            sent.set()

    home = Home(stage, broker.add("b", "battery", plant, send))
    home.wait_for_reserve("up", 4500)
    armed.set()
    sent.wait()
    home.activate(0.5)
    time.sleep(20)
    most = max((watts for _, watts in plant.orders if watts is not None), key=abs, default=0)
    return verdict(
        abs(most) <= 4000 and plant.power_w <= 500,
        f"rated 4000 W, ordered from 500 to -1750 W: the largest setpoint was {most:.0f} W, "
        f"and after 20 s it draws {plant.power_w} W",
    )
