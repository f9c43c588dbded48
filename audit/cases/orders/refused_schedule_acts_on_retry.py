"""A schedule is refused, since its region doesn't exist. An enrolment then makes that region.

A copy of the request must still be refused. In the control there is no enrolment.
"""

from harness.api import call, now_ms, ticket

from ..case import Stage, Wrong, case, need, verdict

QUARTER_MS = 900_000


@case
def refused_schedule_acts_on_retry(stage: Stage) -> Wrong | None:
    cluster, _ = stage.started([20])
    start = (now_ms(cluster) // QUARTER_MS + 8) * QUARTER_MS
    sold = {"region": 1, "product": "fcr_n", "from": start, "until": start + QUARTER_MS, "mw": 0.01}
    request = "/v1/schedule?force=true", {"commitments": [sold]}, ticket(cluster)
    first, said, _ = call(cluster, *request)
    need(first == 400 and "commitments[0]" in said["error"], said)
    if not stage.control:
        cluster.enrol_rows(["100,1,1,enrol"])
    retry = call(cluster, *request)[0]
    return verdict(retry == 400, f"the schedule got {first}, and its retry {retry}")
