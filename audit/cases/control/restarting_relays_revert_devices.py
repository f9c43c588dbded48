"""The two relays crash and restart in turn for 40 s, each every 2.4 s. One always runs, so no device may revert.

In the control each restarts only three times.
"""

from ..case import Stage, Wrong, case_by_name, verdict
from .steps import Drill, steps


@case_by_name(cores=4)
def restarting_relays_revert_devices(stage: Stage) -> Wrong | None:
    loop = {"until": 32.0 if stage.control else 65.0, "do": "kill", "every_s": 2.4, "for_s": 0.2}
    faults = [{"at": 25.0, "node": "relay:0"} | loop, {"at": 26.2, "node": "relay:1"} | loop]
    fleet = {"devices": 12_000, "feeders": 8, "regions": 1}
    outcome = Drill(stage, duration_s=70, fleet=fleet, grid=steps(2, 69, 0.93), fault=faults).outcome()
    reverted = outcome.report["needless_reversions"]
    return verdict(not reverted, f"{reverted} needless reversions", reverted)
