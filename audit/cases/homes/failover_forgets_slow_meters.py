"""Six chargers draw 42 kW, and publish every 6 s. Ten batteries hold their feeder at its limit of 30 kW.

Its gateway dies between two values, twice. The feeder must stay within its limit. In the control the gateway lives.
"""

import signal
import threading
import time

from harness import Trace, wait_for

from ..case import Stage, Wrong, timed_case, verdict
from ..dispatch import limit
from .broker import Broker
from .home import Home
from .plant import Plant


@timed_case
def failover_forgets_slow_meters(stage: Stage) -> Wrong | None:
    broker, published = Broker(stage.folder), threading.Event()

    def send(number: int) -> None:
        broker.publish(f"{number}/state", {"w": 7000, "hz": 50})
        published.set()

    def charger(number: int) -> str:
        return broker.add(str(number), "charger", Plant(7000, 0, 11_000, refresh_s=6), lambda _: send(number))

    home = Home(stage, *map(charger, range(6)), native_w=3000)
    home.cluster.enrol(list(range(10)), 1, 0, "move")
    limit(home.cluster, 30_000, 1)
    time.sleep(18)

    def load_w() -> float:
        return 42_000 + home.fleet.load_w(1)

    wait_for("relief", lambda: load_w() < 30_000)
    peak_w = over_s = 0.0
    for age_s in 2.6, 3:
        owner = f"gateway:{home.cluster.get('/v1/devices/20')['gateway']}"
        published.clear()
        published.wait()
        time.sleep(age_s)
        victims = [] if stage.control else [owner]
        home.cluster.end_nodes(signal.SIGKILL, *victims)
        trace = Trace(load_w, 5)
        peak_w, over_s = max(peak_w, *trace.values), max(over_s, trace.seconds_with(lambda watts: watts > 31_000))
        home.cluster.start_nodes(*victims)
        time.sleep(6)
    return verdict(not over_s, f"it draws up to {peak_w:.0f} W, and is over its limit for {over_s:.1f} s")
