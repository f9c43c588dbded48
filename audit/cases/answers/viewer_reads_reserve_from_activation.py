"""A region gets two dispatches of 40 kW, and one home's headroom changes in between.

A viewer must not learn by how much. The control has manual setpoints in place of the dispatches.
"""

import time

from harness.api import call, now_ms

from ..case import Stage, Wrong, case, need, verdict


@case
def viewer_reads_reserve_from_activation(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([20])
    viewer = cluster.cli("token", "--role", "viewer").strip()
    held, seen = [3000, 1200], []
    for up_w in held:
        fleet.appliances[0].up_w = up_w
        time.sleep(8)
        began = now_ms(cluster)
        order = ("setpoint", "0", "--activation", "0.5") if stage.control else ("dispatch", "0", "--mw", "0.04")
        cluster.order(*order, "--for-s", "2")
        time.sleep(4)
        status, page, _ = call(cluster, f"/v1/commands?from={began}", token=viewer)
        need(status == 200 and page["commands"], page)
        seen.append(next((round(40_000 / it["activation"]) for it in page["commands"] if it["activation"]), 0))
    return verdict(
        abs(seen[0] - seen[1] - (held[0] - held[1])) > 250,
        f"one home's headroom was {held} W in turn, and a viewer's dispatch over its activation gives {seen}",
    )
