"""The lease holder runs for only 30 ms in every 200, as under a CPU quota. A healthy standby must take over.

Steps that come over a second into the fault must be answered within 100 ms. In the control the pause lasts.
"""

from ..case import Stage, Wrong, case_by_name, verdict
from .steps import Drill, steps


@case_by_name(cores=4)
def stuttering_controller_keeps_lease(stage: Stage) -> Wrong | None:
    stutter = {} if stage.control else {"every_s": 0.2, "for_s": 0.17}
    fault = {"at": 2.0, "until": 15.0, "do": "pause", "node": "controller:region=0"} | stutter
    fleet = {"devices": 3000, "feeders": 8, "regions": 1}
    times = (
        Drill(stage, duration_s=15, fleet=fleet, grid=steps(3.03, 14.2, 0.531), fault=[fault]).outcome().answers_ms()
    )
    return verdict(sum(ms > 100 for ms in times) <= 1, f"the steps were answered after {times} ms")
