"""The coordinators stop 40 s before the rest, and start 5 s before them. No device is on yet.

An export up to now must have every acked reading, or fail. In the control the coordinators stop with the rest.
"""

import time
from signal import SIGTERM

from harness import wait_for
from harness.procedures import start_without
from harness.readings import span
from harness.tools import attempt

from ..case import Stage, Wrong, case, verdict


@case
def short_after_staggered_stop(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([8], drill=True)
    coordinators = cluster.named("coordinator")
    start = span(fleet.collect(25))[0]
    if not stage.control:
        cluster.end_nodes(SIGTERM, *coordinators)
    last = span(fleet.collect(200))[1]
    fleet.switch_off(range(8))
    cluster.end_nodes(SIGTERM, *cluster.running)
    acked = sum(at >= start for times in fleet.saved.values() for at in times)
    cluster.start_nodes(*coordinators)
    time.sleep(5)
    start_without(cluster, *coordinators)
    wait_for("a status", cluster.status)
    time.sleep(5)
    found = wait_for("windows", lambda: cluster.get(f"/v1/regions/windows?from={last - 5000}&to={last}"))
    file = cluster.folder / "readings.csv"
    code, _ = attempt(cluster, "export", "readings", "--from", start, "--out", file, seconds=60)
    rows = len(file.read_text().splitlines()) - 1 if code == 0 else 0
    is_right = (code != 0 or rows >= acked) and bool(found["windows"] or found["gaps"])
    return verdict(
        is_right,
        f"the export exits {code} with {rows} of {acked} acked readings; "
        f"the last 5 s of them have {len(found['windows'])} windows and {len(found['gaps'])} gaps",
    )
