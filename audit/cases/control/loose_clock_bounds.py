"""A device's bound on the servers' clocks loosens between two greetings. It must not cost the device a command."""

from ..case import Stage, Wrong, case_by_name, verdict
from .steps import Drill, steps

SITES = {"sites": 3, "gateways": 3, "controllers": 3, "relays": 3}


@case_by_name(cores=4)
def slow_hellos_expire_later_commands(stage: Stage) -> Wrong | None:
    """For 40 s, all that devices send to relays takes 85 ms longer. From 5 s after that, steps must be on time."""
    cut = {"at": 25.0, "until": 65.0, "do": "cut", "node": "relay:all", "from": ["devices"], "direction": "in"}
    faults = [] if stage.control else [cut | {"delay_ms": 85}]
    fleet, grid = {"devices": 16_000, "feeders": 8, "regions": 1}, steps(70, 104, 0.73)
    drill = Drill(stage, SITES | {"site_rtt_ms": 20}, duration_s=105, fleet=fleet, grid=grid, fault=faults)
    times = drill.outcome().answers_ms()
    return verdict(max(times) <= 200, f"the steps were answered after {times} ms", sum(ms > 200 for ms in times))


@case_by_name(cores=4)
def drift_expires_commands(stage: Stage) -> Wrong | None:
    """Devices' clocks run 1,000 ppm fast and servers' as slow, which the promises cover. Nothing fails."""
    clock = {"at": 0.0, "do": "clock"}
    drifts = [clock | {"devices": {}, "drift_ppm": 1000}, clock | {"node": "all", "drift_ppm": -1000}]
    fleet, grid = {"devices": 10_000, "feeders": 8, "regions": 1}, steps(55, 99, 0.93)
    faults = [] if stage.control else drifts
    drill = Drill(stage, SITES | {"site_rtt_ms": 16}, duration_s=100, fleet=fleet, grid=grid, fault=faults)
    times = drill.outcome().answers_ms()
    late = sum(ms > 200 for ms in times)
    return verdict(late <= 1, f"the steps were answered after {times} ms", late)
