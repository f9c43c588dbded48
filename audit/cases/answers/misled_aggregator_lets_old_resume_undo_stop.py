"""A resume that was decided before an emergency stop must not undo it.

What aggregator 0 sends to the other servers takes 0.4 s, and it restarts. Five times, one operator takes `Cluster-Time`
from it for a resume. Then another's stop succeeds on aggregator 1, and only then is the resume sent, with `Given-At`.
In the control the aggregator restarts just before its link turns slow.
"""

import time

from harness import wait_for
from harness.api import now_ms

from ..case import Stage, Wrong, case, need, verdict
from .misled import restart_misled


@case
def misled_aggregator_lets_old_resume_undo_stop(stage: Stage) -> Wrong | None:
    cluster, _ = stage.started([10] * 4)
    other = {"Authorization": "Bearer " + cluster.cli("token", "--name", "other", "--role", "operator").strip()}
    slow, well = cluster.apis["aggregator:0"], cluster.apis["aggregator:1"]
    restart_misled(stage, cluster, "aggregator:0", sends_slowly=True)
    replies = []
    for _round in range(5):
        time.sleep(1)
        given = wait_for("the time", lambda: now_ms(cluster, slow))
        time.sleep(0.02)
        wait_for("a stop", lambda: cluster.post("/v1/emergency-stop", other, well) == 200)
        replies.append(cluster.post("/v1/resume", {"Given-At": str(given)}, slow))
    need({200, 412} & set(replies), f"the resumes got {replies}")
    return verdict(200 not in replies, f"the older resumes got {replies}")
