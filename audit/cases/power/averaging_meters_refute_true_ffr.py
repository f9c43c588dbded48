"""The grid truly dips to 49.58 Hz for 0.7 s, and stays at 49.8 Hz. The sold FFR must be given for its hold.

12 of the 40 meters show the mean of the last second. In the control all are quick.
"""

import statistics
import time
from collections import deque

from harness import Appliance, Trace

from ..case import Stage, Wrong, timed_case, verdict
from ..market import sell, trading


class Averaging(Appliance):
    def __init__(self) -> None:
        super().__init__()
        self.samples: deque[tuple[float, int]] = deque()

    def frequency_mhz(self) -> int:
        self.samples.append((now := time.monotonic(), super().frequency_mhz()))
        while self.samples[0][0] < now - 1:
            self.samples.popleft()
        return round(statistics.fmean(mhz for _, mhz in self.samples))


@timed_case
def averaging_meters_refute_true_ffr(stage: Stage) -> Wrong | None:
    cluster, fleet = trading(stage, appliances=[Averaging() for _ in range(0 if stage.control else 12)])
    sell(cluster, "ffr", 0.06, "49.6,30")
    time.sleep(1)
    fleet.set_hz(49.58)
    time.sleep(0.7)
    fleet.set_hz(49.8)
    time.sleep(2)
    given = Trace(fleet.given_w, 15)
    short_s = given.seconds_with(lambda watts: watts < 57_000)
    return verdict(
        short_s < 2, f"60 kW of FFR were short for {short_s:.0f} of 15 s, and end at {given.values[-1] / 1e3:.0f} kW"
    )
