"""A charger publishes every second, over a link that twice fails for 15 s. Then it loses power.

Its last watts must leave the windows within 3 s. In the control its link has been sound.
"""

import threading
import time

from ..case import Stage, Wrong, long_case, verdict
from .broker import Broker
from .home import Home
from .plant import Plant


@long_case
def dead_meter_is_carried(stage: Stage) -> Wrong | None:
    broker, silent = Broker(stage.folder), threading.Event()

    def send(_count: int) -> None:
        if not silent.is_set():
            broker.publish("c/state", {"w": 11_000, "hz": 50})

    home = Home(stage, broker.add("c", "charger", Plant(11_000, 0, 11_000), send))
    home.wait_for_readings()
    for _ in range(2):
        if not stage.control:
            silent.set()
        time.sleep(15)
        silent.clear()
        time.sleep(3)
    silent.set()
    time.sleep(12)
    window, state = home.cluster.get("/v1/feeders/1"), home.cluster.get("/v1/devices/20")["state"]
    return verdict(
        window["partial"],
        f"12 s after its last value it is {state}, with {window['power_w']} W at a coverage of {window['coverage']}",
    )
