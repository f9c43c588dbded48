"""A restore that brings the whole roster back must not call it lost, even if its last enrolment has yet to take effect.

Devices are moved, all servers crash, and the coordinators at once start from a backup. Every other disk is sound.
In the control they start 8 s later.
"""

import time
from datetime import datetime

from harness import wait_for, within
from harness.api import now_ms
from harness.procedures import back_up, start_restored

from ..case import Stage, Wrong, need, timed_case, verdict
from .steps import MARKS, remarks


@timed_case
def quick_restore_marks_whole_roster_lost(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([4, 4, 4])
    backup, start = back_up(cluster), now_ms(cluster)
    time.sleep(12)
    for feeder in (1, 2, 1):
        reply = cluster.cli("enrol", str(cluster.enrolment([f"1,{feeder},0,move"])))
    need("1 moved" in reply and "NOT YET" not in reply, reply)
    holds_from = datetime.fromisoformat(reply.split()[-1].removesuffix(".")).timestamp()
    cluster.stop()
    print(f"it takes effect in {holds_from - time.time():.1f} s")
    time.sleep(8 * stage.control)
    start_restored(cluster, backup)
    fleet.collect(10)
    need(wait_for("the device", lambda: cluster.get("/v1/devices/1"))["feeder"] == 1, "the move was undone")
    cluster.order("resume")
    end = now_ms(cluster)

    def stale() -> int:
        return sum(it["stale"] for it in cluster.pages("/v1/feeders/windows?", "windows", start, end))

    is_right = within(20, lambda: not stale() and MARKS[0] not in remarks(cluster))
    return verdict(is_right, f"the move holds, {stale()} windows are stale; {remarks(cluster)}")
