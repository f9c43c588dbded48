"""A battery sends power and frequency every second, and adds its charge to every tenth message.

Each must give a reading.
"""

from ..case import Stage, Wrong, timed_case, verdict
from .broker import Broker
from .home import Home
from .plant import Plant


@timed_case
def drops_partial_messages(stage: Stage) -> Wrong | None:
    broker, plant = Broker(stage.folder), Plant(500, -4000, 4000, 60)

    def send(count: int) -> None:
        broker.publish(
            "b/state", {"w": plant.power_w, "hz": 50} | ({"soc": 60} if stage.control or count % 10 == 0 else {})
        )

    home = Home(stage, broker.add("b", "battery", plant, send))
    home.wait_for_readings()
    saved = len(home.readings(20))
    is_offered = home.offers("up", 4500, 5)
    return verdict(
        saved >= 17 and is_offered,
        f"20 messages gave {saved} readings; reserve up {home.reserve('up')} of 4500 W; log: {home.last_words()}",
    )
