"""Tokens are revoked on one aggregator, and shown to the other as soon as that has succeeded. Nothing fails."""

import random
import time

from harness.api import call

from ..case import Stage, Wrong, need, timed_case, verdict

TOKENS = 50
REPORT_S = 0.75
"""A revocation succeeds with the other aggregator's next report. The race needs one that is saved just before it."""


@timed_case
def revoked_token_outlives_its_answer(stage: Stage) -> Wrong | None:
    """The other aggregator must refuse each. The control waits 0.2 s before it shows the token."""
    cluster, _ = stage.started([20])
    other, honoured, answered = cluster.apis["aggregator:1"], 0, time.monotonic()
    for _ in range(TOKENS):
        token = cluster.cli("token", "--role", "analyst").strip()
        status, reply, _ = call(cluster, "/v1/token", token=token, api=other)
        need(status == 200, reply)
        time.sleep((answered - random.uniform(0.01, 0.1) - time.monotonic()) % REPORT_S)
        status, reply, _ = call(cluster, f"/v1/tokens/{reply['id']}/revoke", b"")
        answered = time.monotonic()
        need(status == 200, reply)
        if stage.control:
            time.sleep(0.2)
        honoured += call(cluster, "/v1/devices/0/readings", token=token, api=other)[0] == 200
    return verdict(not honoured, f"{honoured} of {TOKENS} tokens read a household after their revocation had succeeded")
