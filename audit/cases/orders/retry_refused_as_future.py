"""A resume with `If-Match` succeeds. Its retry goes to an aggregator that has just lost the coordinators.

It must get the first answer or 503, and not a refusal that says that nothing happened. Control: no cut.
"""

import os

from harness.api import call
from harness.network import cut

from ..case import Stage, Wrong, case, need, verdict


@case
def retry_refused_as_future(stage: Stage) -> Wrong | None:
    cluster, _ = stage.settled([20])
    other = cluster.apis["aggregator:1"]
    if not stage.control:
        cut(cluster, ["aggregator:0"], cluster.named("coordinator"))
    version = call(cluster, "/v1/emergency-stop", b"", api=other)[1]["map_version"]
    headers = {"If-Match": f'"{version}"', "Idempotency-Key": os.urandom(16).hex()}
    need(call(cluster, "/v1/resume", b"", headers, other)[0] == 200, "the resume was refused")
    status, reply, _ = call(cluster, "/v1/resume", b"", headers)
    return verdict(status in (200, 503), f"the resume got 200, and its retry {status} {reply}")
