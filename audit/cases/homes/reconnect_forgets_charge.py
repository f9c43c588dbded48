"""A battery sends its power every second, and its charge rarely. The agent is held up for 1.5 s, and connects anew.

Its last charge is seconds old, so the readings must go on. In the control the agent is not held up.
"""

import time
from signal import SIGCONT, SIGSTOP

from ..case import Stage, Wrong, timed_case, verdict
from .broker import Broker
from .home import Home
from .plant import Plant


@timed_case
def reconnect_forgets_charge(stage: Stage) -> Wrong | None:
    broker, plant, charge = Broker(stage.folder), Plant(0, -4000, 4000), {"soc": 60}
    link = broker.add(
        "b", "battery", plant, lambda _: broker.publish("b/state", {"w": plant.power_w, "hz": 50} | charge)
    )
    home = Home(stage, link)
    home.wait_for_reserve("up", 4000)
    charge.clear()
    if not stage.control:
        home.agent.send_signal(SIGSTOP)
    time.sleep(1.5)
    home.agent.send_signal(SIGCONT)
    time.sleep(10)
    count = len(home.readings(10))
    return verdict(
        count >= 8, f"10 s later, {count} of 10 readings are saved, and the reserve is {home.reserve('up')} W"
    )
