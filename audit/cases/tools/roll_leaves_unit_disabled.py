"""A replaced machine gets its files by a roll. Its node must start again after a power cut. The control installs."""

from harness import Deployment

from ..case import Stage, Wrong, case, need, verdict
from .machines import installed, switch_off


@case
def roll_leaves_unit_disabled(stage: Stage) -> Wrong | None:
    cluster = Deployment.init(stage.binary, stage.folder, [2])
    machines = installed(stage, cluster, wait_s=60)
    cluster.cli("status", "--wait", "90")
    mark = switch_off(stage, cluster, "relay:1") / "enabled"
    mark.unlink()
    need(machines("install" if stage.control else "roll", "relay:1"), "the script failed")
    return verdict(mark.exists(), "the node runs, and its unit is not enabled")
