"""Two gateways ack device 100 while the third is down, and keep no roster, as under release 0.5. Then comes a restore.

The third gateway's roster lacks the device, so the cluster must say so, and give its seat to no other device unforced.
In the control the two keep their rosters, and device 100 has its readings.
"""

from signal import SIGTERM

from harness import wait_for
from harness.procedures import back_up, restore
from harness.tools import attempt

from ..case import Stage, Wrong, case, verdict
from ..tools.undone_seats import judge_export, run_first


@case
def restore_in_roll_frees_seat(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([4])
    backup, (upgraded, *others) = back_up(cluster), cluster.named("gateway")
    cluster.end_nodes(SIGTERM, upgraded)
    acked = run_first(cluster, fleet)
    cluster.stop()
    for name in [] if stage.control else others:
        (cluster.home(name) / "data/roster").unlink()
    restore(cluster, backup)
    fleet.collect(10)
    if stage.control:
        return judge_export(cluster, acked)
    status = wait_for("a status", cluster.status)
    done = attempt(cluster, "enrol", cluster.enrolment(["200,0,0,enrol"]), seconds=25)
    is_told = status.get("roster_lost")
    return verdict(is_told and "--force" in done.said, f"the status tells of it: {is_told}; the enrolment gets {done}")
