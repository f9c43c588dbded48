"""60 new feeders are enrolled in a region, one file after another, while its 100 batteries follow a setpoint.

No running battery may fall to its safe default. The control enrols the same devices on a feeder that exists.
"""

import threading
import time

from harness import Trace

from ..case import Stage, Wrong, timed_case, verdict


@timed_case
def new_feeders_drop_devices(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([10] * 10)
    cluster.order("setpoint", "all", "--activation=0.5", "--for-s", "600")
    fleet.collect(110)

    def enrol() -> None:
        for number in range(60):
            cluster.enrol_rows([f"{1000 + number},{0 if stage.control else 10 + number},0,enrol"])
            time.sleep(0.3)

    threading.Thread(target=enrol, daemon=True).start()
    lacking = Trace(lambda: fleet.orders().count(None), 60)
    lost_s = lacking.seconds_with(bool)
    return verdict(
        lost_s == 0,
        f"up to {max(lacking.values)} of 100 batteries were at their safe default, for {lost_s:.1f} of 60 s",
    )
