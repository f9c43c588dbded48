"""Two of three gateways share a machine, as deployment.md allows. Nothing is amiss, so `status --wait` must end.

In the control each has a machine of its own.
"""

from harness import Deployment
from harness.procedures import edit
from harness.tools import attempt

from ..case import Stage, Wrong, case, verdict


@case
def shared_machine_blocks_roll(stage: Stage) -> Wrong | None:
    cluster = Deployment.init(stage.binary, stage.folder, [3, 3], sites={"gateway": [0, 1, 1]})
    if not stage.control:
        edit(cluster, lambda text: text.replace(cluster.host("gateway:2"), cluster.host("gateway:1")))
    stage.start(cluster, 6)
    code, said = attempt(cluster, "status", "--wait", "40")
    return verdict(code == 0, f"`status --wait` exits {code}: {said.splitlines()[-1]}")
