"""A restore undoes no enrolment, and after `resume` the time since the backup exports whole.

Then a new device is enrolled. That time must stay whole. Control: no device is enrolled.
"""

import time

from harness import wait_for
from harness.api import now_ms
from harness.procedures import back_up, restore
from harness.tools import attempt

from ..case import Stage, Wrong, case, verdict


@case
def enrolment_after_restore_spoils_windows(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.settled([10, 10])
    backup = back_up(cluster)
    time.sleep(2)
    start = now_ms(cluster) // 200 * 200
    time.sleep(8)
    restore(cluster, backup)
    cluster.wait_until_healthy()
    cluster.order("resume")

    def stale() -> list[str]:
        return [
            it["stale_cause"]
            for it in cluster.pages("/v1/regions/windows?", "windows", start, start + 5000)
            if it["stale"]
        ]

    wait_for("whole windows", lambda: not stale())
    if not stage.control:
        cluster.enrol([900], 0, 0)
    time.sleep(5)
    done = attempt(
        cluster,
        "export",
        "readings",
        "--from",
        str(start),
        "--to",
        str(start + 5000),
        "--out",
        cluster.folder / "r.csv",
    )
    causes = stale()
    return verdict(
        not causes and not done.code,
        f"{len(causes)} of 25 windows stale {set(causes)}; export exits {done.code}: {done.said[-150:]}",
    )
