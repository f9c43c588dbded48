"""`prequalify` must fail a fleet whose FCR-D falls to nothing while the test's frequency is at 49.0 Hz.

The Nordic requirements (3.1.2) forbid any fall below the power at 7.5 s until the next ramp. These batteries trip 7 s
into their second full activation, until the order is back at 0. In the control they don't. It takes about 4 minutes.
"""

import time

from harness import Appliance
from harness.tools import attempt

from ..case import Stage, Wrong, long_timed_case, need, verdict
from ..market import trading


class Tripping(Appliance):
    def __init__(self, trips: bool) -> None:
        super().__init__()
        self.trips, self.long_runs, self.dropped_s = trips, 0, 0.0
        self.since: float | None = None

    def follow(self, order: int) -> None:
        if order > 480 and not self.since:
            self.since = time.monotonic()
        lasted = time.monotonic() - self.since if self.since else 0
        if order < 10 and self.since:
            self.since, self.long_runs = None, self.long_runs + (lasted > 10)
        is_out = self.trips and self.since and self.long_runs == 1 and lasted > 7
        self.dropped_s = lasted - 7 if is_out else self.dropped_s
        super().follow(0 if is_out else order)


@long_timed_case
def prequalify_passes_a_dropout(stage: Stage) -> Wrong | None:
    homes = [Tripping(not stage.control) for _ in range(40)]
    cluster, _ = trading(stage, appliances=homes)
    done = attempt(
        cluster,
        "prequalify",
        0,
        "--product",
        "fcr_d_up",
        "--mw",
        0.06,
        "--hold-s",
        15,
        "--periods",
        10,
        "--out",
        stage.folder / "evidence",
    )
    dropped_s = homes[0].dropped_s
    need("Region 0" in done.said and (stage.control or dropped_s > 5), f"no end, or no trip: {done.said}")
    return verdict(
        done.code == (0 if stage.control else 1),
        f"the fleet gave nothing for {dropped_s:.1f} s of the ramp to 49.0 Hz; prequalify exited {done.code}, "
        f"with {done.said.count('FAIL ')} rules failed",
    )
