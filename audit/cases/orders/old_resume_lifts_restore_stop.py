"""A resume with `Given-At` gets no answer, since the cluster has died.

It is restored from a backup, and starts stopped. The coordinators start 3 s before the rest. The sender's retry then
arrives. It must not lift that later stop. Control: the resume has `If-Match` instead.
"""

import time

from harness import wait_for
from harness.api import call, ticket
from harness.procedures import back_up, put_back

from ..case import Stage, Wrong, case, verdict
from ..steering import mean_given_w


@case
def old_resume_lifts_restore_stop(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.settled([20])
    cluster.order("setpoint", "all", "--activation", "0.5", "--for-s", "600")
    backup = back_up(cluster)
    cluster.order("emergency-stop")
    cluster.order("clear-setpoint", "all")
    time.sleep(15)
    held = {"If-Match": f'"{cluster.status()["map_version"]}"'} if stage.control else ticket(cluster)
    cluster.stop()
    time.sleep(3)
    put_back(cluster, backup)
    cluster.start_nodes(*cluster.named("coordinator"))
    time.sleep(3)
    cluster.start_nodes(*(it for it in cluster.nodes if it not in cluster.running))
    wait_for("the restore", lambda: cluster.status()["restored_to"])
    cluster.wait_until_healthy()
    time.sleep(5)
    status = call(cluster, "/v1/resume", b"", held)[0]
    time.sleep(4)
    watts = mean_given_w(fleet)
    return verdict(
        status != 200,
        f"the resume from before the restore got {status}, "
        f"and the devices give {watts} W by a setpoint that had been cleared",
    )
