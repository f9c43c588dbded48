"""After a restore, the operator resumes and enrols a new device before the gateways are back.

That must wait for them, and no export may give it another device's readings. The control starts all nodes together.
"""

from harness import wait_for
from harness.procedures import back_up, restore

from ..case import Stage, Wrong, case, verdict
from .undone_seats import judge_export, run_first, takes_second


@case
def early_enrolment_takes_undone_seat(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([4])
    log = back_up(cluster)
    acked = run_first(cluster, fleet)
    late = [] if stage.control else cluster.named("gateway")
    restore(cluster, log, late)
    wait_for("a controller", lambda: cluster.status()["regions"][0]["controller"] is not None)
    cluster.order("resume", "--force")
    wait_for("commands", lambda: fleet.commanded() == 4)
    if late and takes_second(cluster, seconds=3):
        return verdict(False, "the device was enrolled while no gateway was heard")
    cluster.start_nodes(*late)
    if not takes_second(cluster):
        return verdict(False, "the new device is refused")
    fleet.collect(25)
    cluster.cli("status", "--wait", "30")
    return judge_export(cluster, acked)
