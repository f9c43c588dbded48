"""The coordinators are down, so a resume with `Given-At` gets 503.

Then the other servers lose power too. The coordinators return first, and an operator's `emergency-stop --dir` is
confirmed. The resume's retry must not lift it. Control: the other servers stay on.
"""

import time
from signal import SIGKILL

from harness.api import call, ticket

from ..case import Stage, Wrong, case, need, verdict


@case
def old_resume_lifts_stop_after_blackout(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.settled([20])
    cluster.order("setpoint", "all", "--activation", "0.5", "--for-s", "600")
    cluster.order("emergency-stop")
    cluster.end_nodes(SIGKILL, *cluster.named("coordinator"))
    time.sleep(5)
    held = ticket(cluster)
    need(call(cluster, "/v1/resume", b"", held)[0] == 503, "the resume was answered")
    if not stage.control:
        cluster.stop()
    time.sleep(2)
    cluster.start_nodes(*cluster.named("coordinator"))
    cluster.order("emergency-stop")
    cluster.start_nodes(*(it for it in cluster.nodes if it not in cluster.running))
    cluster.wait_until_healthy()
    time.sleep(5)
    status = call(cluster, "/v1/resume", b"", held)[0]
    time.sleep(4)
    following = sum(map(bool, fleet.orders()))
    return verdict(
        status != 200 and not following,
        f"the resume from before the confirmed stop got {status}, and {following} of 20 devices follow",
    )
