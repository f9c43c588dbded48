"""After a backup, one holder of a sealed file dies and the other gets a new disk.

After the restore the dead one is removed. The readings are gone, so a loss must be named. The control has no restore.
"""

from signal import SIGKILL

from harness import wait_for
from harness.procedures import back_up, power_cut, restore
from harness.readings import final_count, lacking, pair, span, total
from harness.tools import attempt

from ..case import NoVerdict, Stage, Wrong, case, verdict


@case
def removal_hides_loss_after_restore(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([8], drill=True)
    log, (owner, copy) = back_up(cluster), pair(cluster)
    acked = fleet.collect(50)
    power_cut(cluster, fleet, -48)
    wait_for("final windows", lambda: final_count(cluster, *span(acked)))
    cluster.end_nodes(SIGKILL, owner, copy)
    cluster.wipe(owner)
    cluster.start_nodes(owner)
    fleet.collect(50)
    if not stage.control:
        # The backup names the owner's former folder.
        cluster.use_disk(owner)
        restore(cluster, log, absent=[copy])
    fleet.collect(50)
    if attempt(cluster, "node", "remove", copy, seconds=20)[0] != 0:
        cluster.order("node", "remove", copy, "--force")
    cluster.order("resume")
    fleet.collect(100)
    (gone, unmarked), losses = lacking(cluster, acked), cluster.status()["losses"]
    if not gone:
        raise NoVerdict("the readings are there")
    evidence = (
        f"{gone} of {total(acked)} acked readings are gone, {unmarked} from pages that are not stale; "
        f"{len(losses)} losses are named"
    )
    return verdict(bool(losses) and not unmarked, evidence)
