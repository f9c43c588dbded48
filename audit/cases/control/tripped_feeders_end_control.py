"""Most of a region's feeders trip, and the frequency falls to 49.7 Hz. The meters that are left must answer.

All meters are honest, and agreed until then. In the control as many meters go off, but scattered over all feeders.
"""

from ..case import Stage, Wrong, case_by_name, verdict
from .steps import Drill


@case_by_name(cores=4)
def tripped_feeders_end_control(stage: Stage) -> Wrong | None:
    """160 feeders of 200 trip half a second before the step."""
    fleet = {"devices": 10_000, "feeders": 200, "regions": 1, "sizes": [{"feeders": range(199), "devices": 50}]}
    fault = {"at": 8.0, "do": "off", "devices": {"count": 8000} if stage.control else {"feeders": range(160)}}
    outcome = Drill(stage, duration_s=20, fleet=fleet, grid=[{"at": 8.5, "hz": 49.7}], fault=[fault]).outcome()
    [ms], reverted = outcome.answers_ms(), outcome.reverted()
    return verdict(ms <= 800 and not reverted, f"the step was answered after {ms} ms, and {reverted} devices reverted")


@case_by_name(cores=4)
def trip_at_step_ends_control(stage: Stage) -> Wrong | None:
    """In each of four regions, three feeders of five trip at the moment of the step."""
    sizes = [{"feeders": range(19), "devices": 500}]
    fleet = {"devices": 10_000, "feeders": 20, "regions": 4, "links": "fibre", "sizes": sizes}
    grid, faults = [], []
    for region in range(4):
        at = round(3 + 0.53 * region, 2)
        off = {"regions": [region], "count": 1500} if stage.control else {"feeders": range(region, 12, 4)}
        grid.append({"at": at, "hz": 49.7, "regions": [region]})
        faults.append({"at": at, "do": "off", "devices": off})
    outcome = Drill(stage, duration_s=12, fleet=fleet, grid=grid, fault=faults).outcome()
    times, reverted = outcome.answers_ms(), outcome.reverted()
    return verdict(max(times) <= 200 and not reverted, f"the answers took {times} ms, and {reverted} devices reverted")
