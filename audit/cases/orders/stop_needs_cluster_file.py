"""The operator has moved cluster.toml aside to rewrite it. `emergency-stop --dir` must still stop the fleet.

The folder has admin/cluster.toml for that. Control: the file is there, and is not valid TOML.
"""

import time

from harness.tools import attempt

from ..case import Stage, Wrong, case, verdict


@case
def stop_needs_cluster_file(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.settled([20])
    cluster.order("setpoint", "all", "--activation", "0.5", "--for-s", "600")
    (cluster.dir / "cluster.toml").rename(cluster.dir / "cluster.toml.old")
    if stage.control:
        (cluster.dir / "cluster.toml").write_text("[[node")
    done = attempt(cluster, "emergency-stop")
    time.sleep(3)
    following = sum(map(bool, fleet.orders()))
    said = " ".join(done.said.replace(str(cluster.dir), "DIR").split())[:120]
    return verdict(not following, f"the stop exits {done.code}, and {following} of 20 devices follow: {said}")
