"""One aggregator reaches every node but the coordinators. However a load balancer asks, it must learn to use the other.

Once neither reaches them, both must call themselves healthy again, since reads still work.
The control has no first cut.
"""

import http.client
import time

from harness import within
from harness.network import cut

from ..case import Stage, Wrong, case, need, verdict

CHECKS = [("GET", "/healthz"), ("HEAD", "/healthz"), ("OPTIONS", "/healthz"), ("OPTIONS", "/")]


def status(url: str, method: str, path: str, headers: dict[str, str] | None = None) -> int:
    link = http.client.HTTPConnection(url.removeprefix("http://"), timeout=10)
    link.request(method, path, headers=headers or {})
    return link.getresponse().status


@case
def healthy_aggregator_takes_no_stop(stage: Stage) -> Wrong | None:
    cluster, _ = stage.started([20])

    def health() -> list[set[int]]:
        return [{status(cluster.apis[it], *check) for check in CHECKS} for it in ("aggregator:0", "aggregator:1")]

    need(within(10, lambda: health() == [{200}, {200}]), "they are not healthy at first")
    if not stage.control:
        cut(cluster, ["aggregator:1"], cluster.named("coordinator"))
        if not within(10, lambda: health() == [{200}, {503}]):
            return Wrong(f"while only the first takes orders, the checks give {health()}")
    preflight = {"Origin": "https://console.test", "Access-Control-Request-Method": "POST"}
    if status(cluster.apis["aggregator:1"], "OPTIONS", "/v1/emergency-stop", preflight) != 200:
        return Wrong("a browser's preflight is refused")
    cut(cluster, cluster.named("aggregator"), cluster.named("coordinator"))
    time.sleep(6)  # Longer than an aggregator goes by the coordinators' last word.
    return verdict(health() == [{200}, {200}], f"while neither takes orders, the checks give {health()}")
