"""Most of a region's meters publish every 10 s, and 20 are quick. The frequency falls to 49.7 Hz for 3 s.

The station must show that, or doubt its value. In the control the slow meters are few.
"""

import struct
import time

from harness import Trace
from harness.station import Station

from ..case import Stage, Wrong, long_timed_case, verdict
from .broker import Broker
from .home import Home
from .plant import Plant

FREQUENCY = 101


@long_timed_case
def carried_frequency_hides_event(stage: Stage) -> Wrong | None:
    broker, state = Broker(stage.folder), {"w": 500, "hz": 50.0}

    def slow(number: int) -> str:
        def send(second: int) -> None:
            if second % 10 == number % 10:
                broker.publish(f"{number}/state", state)

        return broker.add(str(number), "heat_pump", Plant(500, 0, 2000), send)

    home = Home(stage, *map(slow, range(2 if stage.control else 80)))
    time.sleep(44)
    station = Station(home.cluster, 2404)

    def good_hz() -> float:
        hz, quality = struct.unpack_from("<fB", station.read(FREQUENCY))
        return 0 if quality else float(hz)

    state["hz"] = 49.7
    home.fleet.set_hz(49.7)
    time.sleep(1.5)
    shown = Trace(good_hz, 1.5).values
    return verdict(
        max(shown) < 49.8,
        f"from 1.5 to 3 s after a fall to 49.7 Hz, it sends {min(shown):.2f} to {max(shown):.2f} Hz as good",
    )
