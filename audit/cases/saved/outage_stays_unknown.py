"""After a power cut of 12 minutes, the servers start 10 s before the devices.

Nothing is lost, so the outage must be `off`, and an export across it must work. In the control all start together.
"""

import time

from harness import wait_for
from harness.procedures import first_minute
from harness.readings import span
from harness.tools import export

from ..case import Stage, Wrong, case, verdict


@case
def outage_stays_unknown(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([4], minute=(minute := first_minute()), drill=True)
    start = span(fleet.collect(25))[0]
    cluster.stop()
    fleet.switch_off(range(4))
    cluster.set_wall_clocks(minute + 12)
    cluster.start()
    time.sleep(0 if stage.control else 10)
    fleet.switch_on(range(4))
    end = span(fleet.collect(150))[1]
    code = export(cluster, "readings", start, end)[0]
    gaps = wait_for("windows", lambda: cluster.get(f"/v1/regions/windows?from={start}&to={end}"))["gaps"]
    unknown = sum(it["to"] - it["from"] for it in gaps if it["cause"] == "unknown") // 1000
    return verdict(
        code == 0 and not unknown, f"an export across the outage exits {code}, and {unknown} s of it are still unknown"
    )
