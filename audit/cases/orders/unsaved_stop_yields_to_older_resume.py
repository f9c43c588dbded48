"""A stop that the coordinators keep must win over a resume that was given before it.

The fleet is stopped, and both followers' disks are full. A resume fails, but stays in the leader's log. The operator
then gives the emergency stop, and the disks are freed. The control has no resume.
"""

import time

from harness import Deployment, wait_for
from harness.api import call, ticket
from harness.disks import Disk

from ..case import Stage, Wrong, case, verdict


@case
def unsaved_stop_yields_to_older_resume(stage: Stage) -> Wrong | None:
    cluster = Deployment.init(stage.binary, stage.folder, [15, 15])
    disks = {name: Disk(cluster, name) for name in cluster.named("coordinator")}
    fleet = stage.start(cluster, 30)
    cluster.order("setpoint", "0", "--activation", "1", "--for-s", "600")
    wait_for("the setpoint", lambda: fleet.given_w() > 80_000)
    cluster.order("emergency-stop")
    wait_for("the stop", lambda: fleet.given_w() == 0)
    leader = next(it["id"] for it in cluster.get("/v1/nodes")["nodes"] if it.get("leader"))
    del disks[f"coordinator:{leader}"]
    for disk in disks.values():
        disk.fill()
    wait_for("failed writes", lambda: all("cannot write" in cluster.log_of(it).read_text() for it in disks))
    resume = None if stage.control else call(cluster, "/v1/resume", b"", ticket(cluster))[0]
    stop = call(cluster, "/v1/emergency-stop", b"", ticket(cluster))[0]
    for disk in disks.values():
        (disk.path / "other/filler").unlink()
    cluster.order("default-limit", "--w-per-device", "10000")
    time.sleep(5)
    is_stopped = cluster.status()["emergency_stop"]
    return verdict(
        is_stopped and fleet.given_w() == 0,
        f"the resume got {resume}, and the later stop {stop}; "
        f"with room on the disks, `emergency_stop` is {is_stopped} and the fleet gives {fleet.given_w() / 1e3:.0f} kW",
    )
