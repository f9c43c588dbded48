"""Two of a region's eight relays are down for 4 s, one after the other. Its 3,000 devices are direct, on 120 feeders.

Steps must be answered on time once both are back, and no device may revert. In the control no relay fails.
The relays share two cores, of which they need a tenth in calm.
"""

from ..case import Stage, Wrong, case_by_name, verdict
from .steps import Drill, steps


@case_by_name(cores=4)
def split_commands_swamp_relays(stage: Stage) -> Wrong | None:
    dying = range(0 if stage.control else 2)
    faults = [{"at": 3.0 + 5 * n, "until": 7.0 + 5 * n, "do": "kill", "node": f"relay:{n}"} for n in dying]
    fleet = {"devices": 3000, "feeders": 120, "regions": 1, "access": "direct"}
    grid, cores = steps(2, 23.3, 0.63), {"relays": 2, "others": 1}
    outcome = Drill(stage, {"relays": 8}, duration_s=24, fleet=fleet, grid=grid, fault=faults, cores=cores).outcome()
    times, reverted = outcome.answers_ms(from_s=14), outcome.report["needless_reversions"]
    return verdict(max(times) <= 200 and not reverted, f"later steps took {times} ms, and {reverted} devices reverted")
