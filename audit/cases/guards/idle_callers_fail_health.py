"""`--health` must answer a probe within the 3 s of deploy/kubernetes, beside 200 callers that send nothing.

The control has no such callers.
"""

import socket
import urllib.request

from harness import wait_for

from ..case import Stage, Wrong, timed_case, verdict
from .concentrator import alone


def is_well() -> bool:
    try:
        return bool(urllib.request.urlopen("http://127.0.0.1:9001/healthz", timeout=3).status == 200)
    except OSError:
        return False


@timed_case
def idle_callers_fail_health(stage: Stage) -> Wrong | None:
    alone(stage, 4, "--health", "127.0.0.1:9001")
    wait_for("its health", is_well)
    answered = 0
    for _ in range(6):
        idle = [socket.create_connection(("127.0.0.1", 9001), 10) for _ in range(0 if stage.control else 200)]
        answered += is_well()
        for link in idle:
            link.close()
    return verdict(answered == 6, f"{answered} of 6 probes of a healthy process got 200")
