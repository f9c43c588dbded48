"""Two regions have 20 running meters each. A relay dies, through which 18 of one region vote, and the frequency steps.

All devices must answer within half a second. The control kills no relay.
"""

from signal import SIGKILL

from harness import Deployment, Trace, wait_for

from ..case import Stage, Wrong, timed_case, verdict


@timed_case
def tiny_region_loses_control(stage: Stage) -> Wrong | None:
    cluster = Deployment.init(stage.binary, stage.folder, [40, 40], 2)
    fleet = stage.start(cluster, 0)
    fleet.switch_on([1, 3, *range(0, 36, 2), 40, 42, *range(41, 77, 2)])
    fleet.wait_until_steady()
    fleet.set_hz(49.8)
    wait_for("the response", lambda: all(fleet.orders()))
    fleet.collect(25)
    if not stage.control:
        cluster.end_nodes(SIGKILL, "relay:0")
    fleet.set_hz(50.2)
    idle = Trace(lambda: sum((order or 0) >= 0 for order in fleet.orders()), 15)
    idle_s = idle.seconds_with(bool)
    return verdict(idle_s < 0.5, f"some devices did not answer the step for {idle_s:.1f} of 15 s")
