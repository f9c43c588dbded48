"""A script sends `Idempotency-Key: "$KEY"` with the quotes of the header's standard form, and KEY is not set.

It stops the fleet, an operator resumes, and it stops the fleet again. That stop must act, or be refused.
The bare empty header is tried too. Control: each stop has a random key.
"""

import os
import time

from harness import soon
from harness.api import call

from ..case import Stage, Wrong, case, need, verdict


@case
def empty_key_swallows_orders(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.settled([20])
    cluster.order("setpoint", "all", "--activation", "0.5", "--for-s", "600")
    seen = []
    for key in "", " ", '""':
        for _ in range(2):
            cluster.order("resume")
            time.sleep(2)
            need(soon(lambda: all(fleet.orders())), "not all follow")
            sent = f'"{os.urandom(8).hex()}"' if stage.control else key
            status = call(cluster, "/v1/emergency-stop", b"", {"Idempotency-Key": sent})[0]
            time.sleep(3)
        seen.append((key, status, sum(map(bool, fleet.orders()))))
    evidence = "; ".join(f"key {key!r}: second stop got {status}, {n} of 20 still follow" for key, status, n in seen)
    return verdict(not any(status == 200 and n for _, status, n in seen), evidence)
