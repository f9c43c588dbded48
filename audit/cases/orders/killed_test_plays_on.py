"""A test must end soon after `prequalify` is killed. The control sends Ctrl-C."""

from signal import SIGINT, SIGKILL

from harness import within
from harness.tools import outcome

from ..case import Stage, Wrong, case, verdict
from ..market import region
from .prequalifying import amid_a_test


@case
def killed_test_plays_on(stage: Stage) -> Wrong | None:
    cluster, fleet, process = amid_a_test(stage)
    process.send_signal(SIGINT if stage.control else SIGKILL)
    outcome(process, 60)
    has_ended = within(37, lambda: not region(cluster)["dispatch"])
    return verdict(has_ended, f"the fleet gives {fleet.given_w():.0f} W at 50 Hz, under {region(cluster)['dispatch']}")
