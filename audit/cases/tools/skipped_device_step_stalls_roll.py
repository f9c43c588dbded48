"""Step 1 of `rotate devices` is not rolled. The roll of step 2 must still restart both relays. The control rolls it."""

from harness import Deployment

from ..case import Stage, Wrong, case, need, verdict
from .machines import installed


@case
def skipped_device_step_stalls_roll(stage: Stage) -> Wrong | None:
    cluster = Deployment.init(stage.binary, stage.folder, [4, 4])
    machines = installed(stage, cluster, wait_s=25)
    cluster.cli("status", "--wait", "90")
    cluster.cli("rotate", "devices")
    if stage.control:
        need(machines("roll", "gateway", "relay"), "the roll of step 1 failed")
    cluster.cli("rotate", "devices")
    is_rolled = machines("roll", "relay", "gateway")
    return verdict(is_rolled, f"the roll has stalled; `cannot_spare` is {cluster.status()['cannot_spare']}")
