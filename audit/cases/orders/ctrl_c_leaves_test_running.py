"""Ctrl-C must end the test of `prequalify`, even after a harmless `arm all`. The control leaves that order out."""

from signal import SIGINT

from harness import soon
from harness.tools import outcome

from ..case import Stage, Wrong, case, verdict
from ..market import region
from .prequalifying import amid_a_test


@case
def ctrl_c_leaves_test_running(stage: Stage) -> Wrong | None:
    cluster, fleet, process = amid_a_test(stage)
    if not stage.control:
        cluster.order("arm", "all")
    process.send_signal(SIGINT)
    outcome(process, 60)
    fleet.set_hz(49.7)
    has_ended = soon(lambda: not region(cluster)["dispatch"] and fleet.given_w() > 50_000)
    return verdict(has_ended, f"49.7 Hz gets {fleet.given_w():.0f} of 60000 W, beside {region(cluster)['dispatch']}")
