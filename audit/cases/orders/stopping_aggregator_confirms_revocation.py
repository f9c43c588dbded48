"""One aggregator is cut off. The other is stopped in order while a revocation waits for the first one."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import network, wait_for
from harness.api import call

from ..case import Stage, Wrong, timed_case, verdict

TRIES = 6
"""The reply races the end of the process."""


@timed_case
def stopping_aggregator_confirms_revocation(stage: Stage) -> Wrong | None:
    """After a 200, the token must work nowhere. The control stops no aggregator."""
    cluster, _ = stage.started([20])
    other, confirmed, honoured_s = cluster.apis["aggregator:1"], 0, list[float]()
    for _ in range(TRIES):
        token = cluster.cli("token", "--role", "analyst").strip()

        def is_honoured(token: str = token) -> bool:
            return call(cluster, "/v1/regions/0", token=token, api=other)[0] == 200

        cluster.cli("status", "--wait", "60")
        wait_for("the other aggregator", is_honoured)
        path = f"/v1/tokens/{call(cluster, '/v1/token', token=token)[1]['id']}/revoke"
        network.cut(cluster, ["aggregator:1"], set(cluster.nodes) - {"aggregator:1"})
        with ThreadPoolExecutor() as pool:
            reply = pool.submit(call, cluster, path, b"")
            time.sleep(0.5)
            if not stage.control:
                cluster.running["aggregator:0"].send_signal(signal.SIGTERM)
            is_confirmed = not reply.exception() and reply.result()[0] == 200
        confirmed, answered = confirmed + is_confirmed, time.monotonic()
        if is_confirmed and is_honoured():
            wait_for("a refusal", lambda: not is_honoured())
            honoured_s.append(round(time.monotonic() - answered, 1))
        network.heal()
        if not stage.control:
            cluster.running.pop("aggregator:0").wait()
            cluster.start_nodes("aggregator:0")
        cluster.wait_until_healthy()
    return verdict(
        not honoured_s,
        f"{confirmed} of {TRIES} revocations got 200; after it, {len(honoured_s)} tokens worked on, for {honoured_s} s",
    )
