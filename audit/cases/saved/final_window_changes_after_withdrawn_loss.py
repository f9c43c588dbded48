"""While final windows' files are lost, a gateway returns with unacked readings of that time.

The files are then put back. An aggregator with a new disk must count what the final windows had. In the control no
reading is unacked.
"""

from harness import wait_for
from harness.readings import final_count

from ..case import Stage, Wrong, case, verdict
from .supplements import lost_then_supplemented


@case
def final_window_changes_after_withdrawn_loss(stage: Stage) -> Wrong | None:
    cluster, fleet, _, times, counted, files = lost_then_supplemented(stage)
    cluster.stop()
    for file, content in files.items():
        file.write_bytes(content)
    for name in cluster.named("aggregator"):
        cluster.wipe(name)
    cluster.start()
    fleet.collect(25)
    wait_for("the withdrawal", lambda: not cluster.status()["losses"])
    again = wait_for("final windows", lambda: final_count(cluster, *times))
    return verdict(again == counted, f"the final windows counted {counted} readings, and now count {again}")
