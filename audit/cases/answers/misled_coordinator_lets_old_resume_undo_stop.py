"""A resume that was decided before an emergency stop must not undo it, whichever coordinator has dated the stop.

What the other coordinators send to coordinator 0 takes 0.4 s, and it restarts. It is the only coordinator that hears
aggregator 1's requests. Five times, one operator takes `Cluster-Time` from aggregator 0 for a resume. Then another's
stop succeeds on aggregator 1, and only then is the resume sent. In the control the link turns slow after the restart.
"""

import time
from signal import SIGKILL

from harness import wait_for
from harness.api import now_ms
from harness.delay_line import DelayLine
from harness.network import cut

from ..case import Stage, Wrong, case, need, verdict

MISLED, OTHERS = "coordinator:0", ["coordinator:1", "coordinator:2"]


@case
def misled_coordinator_lets_old_resume_undo_stop(stage: Stage) -> Wrong | None:
    cluster, _ = stage.started([10] * 4)
    other = {"Authorization": "Bearer " + cluster.cli("token", "--name", "other", "--role", "operator").strip()}
    resumes, stops, line = cluster.apis["aggregator:0"], cluster.apis["aggregator:1"], DelayLine(0.4)
    senders = [it for it in cluster.nodes if it not in (MISLED, "aggregator:1")]
    cluster.end_nodes(SIGKILL, MISLED)
    if not stage.control:
        line.between(cluster, senders, [MISLED])
    cluster.start_nodes(MISLED)
    time.sleep(5)
    if stage.control:
        line.between(cluster, senders, [MISLED])
    cut(cluster, ["aggregator:1"], OTHERS, "meta l4proto tcp")
    time.sleep(5)
    replies = []
    for _round in range(5):
        time.sleep(1)
        given = wait_for("the time", lambda: now_ms(cluster, resumes))
        time.sleep(0.02)
        wait_for("a stop", lambda: cluster.post("/v1/emergency-stop", other, stops) == 200)
        replies.append(cluster.post("/v1/resume", {"Given-At": str(given)}, resumes))
    need({200, 412} & set(replies), f"the resumes got {replies}")
    return verdict(200 not in replies, f"the older resumes got {replies}")
