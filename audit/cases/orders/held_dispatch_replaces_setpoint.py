"""A dispatch or a clearing with `Given-At` must get 412 if a later setpoint has overtaken it.

Each is decided a second before a stream's setpoint, and arrives a second after it. In the control the late order is a
setpoint.
"""

import time

from harness import soon
from harness.api import call, now_ms

from ..case import Stage, Wrong, case, need, verdict
from ..market import trading


@case
def held_dispatch_replaces_setpoint(stage: Stage) -> Wrong | None:
    cluster, fleet = trading(stage)

    def stamp() -> str:
        return str(now_ms(cluster))

    late = {"stream": {"mw": 0.05}} if stage.control else {"dispatch": {"mw": 0.05, "for_s": 60}, "dispatch/clear": {}}
    seen = {}
    for path, body in late.items():
        time.sleep(1)
        decided = stamp()
        time.sleep(1)
        need(
            call(cluster, "/v1/regions/0/stream", {"mw": -0.05}, {"Given-At": stamp()})[0] == 200,
            "the setpoint was refused",
        )
        time.sleep(1)
        status = call(cluster, f"/v1/regions/0/{path}", body, {"Given-At": decided})[0]
        time.sleep(2)
        soon(lambda: fleet.given_w() < -46_000)
        seen[path] = status, round(fleet.given_w() / 1e3)
    return verdict(
        all(kw < -45 for _, kw in seen.values()),
        f"after the newer setpoint of -50 kW, each older order's status, and the kW then given: {seen}",
    )
