"""Every server's disk goes back to a snapshot from before a feeder's limit.

There is no archive, and the devices stay on. The cluster must start stopped, or keep the limit. A snapshot keeps every
timestamp, so the original folders stand for it, and the time after it is played on copies. The control restarts without
going back.
"""

import shutil

from harness import wait_for
from harness.readings import lacking

from ..case import Stage, Wrong, case, verdict


@case
def rollback_unnoticed(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([10], drill=True)
    cluster.order("setpoint", "0", "--activation", "-1", "--for-s", "3600")
    wait_for("the setpoint", lambda: fleet.load_w() > 25_000)
    cluster.stop()
    nodes, snapshot = cluster.dir / "nodes", cluster.dir / "snapshot"
    shutil.copytree(nodes.rename(snapshot), nodes)
    cluster.use_all_disks()
    cluster.start()
    fleet.collect(25)
    cluster.order("resume")
    cluster.order("feeder-limit", "0", "--watts", "10000", "--force")
    acked = fleet.collect(75)
    before = fleet.load_w()
    fleet.collect(15)
    cluster.stop()
    if not stage.control:
        shutil.rmtree(nodes)
        snapshot.rename(nodes)
    cluster.start()
    fleet.collect(150)
    status, after, (gone, unmarked) = cluster.status(), fleet.load_w(), lacking(cluster, acked)
    return verdict(
        after < 11_000 and not unmarked,
        f"under a limit of 10 kW the feeder drew {before / 1000:.0f} kW, and now draws {after / 1000:.0f}; "
        f"restored_to is {status['restored_to']}; "
        f"{gone} acked readings are gone, {unmarked} unmarked; {len(status['losses'])} losses",
    )
