"""Orders get 412, since later ones have overtaken them. Their retries must too, whatever else is wrong by then.

Before the retries, the region's reserve is sold, and then the fleet is stopped. The control does neither.
"""

from harness import Json
from harness.api import call, ticket

from ..case import Stage, Wrong, case, need, verdict
from ..market import order, sell, trading


@case
def retry_gets_another_refusal(stage: Stage) -> Wrong | None:
    cluster, _ = trading(stage)
    version = {"If-Match": f'"{cluster.get("/v1/status")["map_version"]}"'}
    bodies: dict[str, Json] = {
        "dispatch": {"mw": 0.05, "for_s": 60},
        "test": {"product": "fcr_n", "mw": 0.05, "hold_s": 300},
    }
    requests = [
        (f"/v1/regions/0/{kind}", body, ticket(cluster) | more)
        for kind, body in bodies.items()
        for more in ({}, version)
    ]
    order(cluster, "dispatch", "0", "--mw=0.001", "--for-s", "60")

    def statuses() -> list[int]:
        return [call(cluster, *request)[0] for request in requests]

    first = statuses()
    need(set(first) == {412}, first)
    if not stage.control:
        sell(cluster, "fcr_n", 0.1)
    once_sold = statuses()
    if not stage.control:
        order(cluster, "emergency-stop")
    once_stopped = statuses()
    return verdict(
        first == once_sold == once_stopped, f"they got {first}, once sold {once_sold}, and once stopped {once_stopped}"
    )
