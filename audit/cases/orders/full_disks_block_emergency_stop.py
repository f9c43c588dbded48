"""Two of three coordinators have full disks while the fleet follows a setpoint.

The operator gives the emergency stop. Either it is taken, or no commands are sent, as operating.md says. Both ways, the
devices must stop. The control fills one disk.
"""

import time

from harness import Deployment, wait_for
from harness.disks import Disk
from harness.tools import attempt

from ..case import Stage, Wrong, case, verdict


@case
def full_disks_block_emergency_stop(stage: Stage) -> Wrong | None:
    cluster = Deployment.init(stage.binary, stage.folder, [15, 15])
    disks = [Disk(cluster, name) for name in cluster.named("coordinator")[: 1 if stage.control else 2]]
    fleet = stage.start(cluster, 30)
    cluster.order("setpoint", "0", "--activation", "1", "--for-s", "600")
    wait_for("the setpoint", lambda: fleet.given_w() > 80_000)
    for disk in disks:
        disk.fill()
    wait_for("a failed write", lambda: "cannot write" in cluster.log_of(f"coordinator:{len(disks) - 1}").read_text())
    time.sleep(5)
    code, said = attempt(cluster, "emergency-stop")
    time.sleep(10)
    attempt(cluster, "status")
    return verdict(
        fleet.given_w() == 0,
        f"10 s after `emergency-stop` has exited {code}, the fleet gives {fleet.given_w():.0f} W; it said: {said[:32]}",
    )
