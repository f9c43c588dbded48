"""A backup is restored on new machines, which keep one relay's public address. The old nodes run on, cut off.

The devices reach both clusters, and must obey the new one's stop within 40 s. The control cuts nothing.
"""

import shutil
from signal import SIGKILL

from harness import Deployment, wait_for, within
from harness.procedures import back_up, edit, start_restored

from ..case import Stage, Wrong, case, verdict


@case
def old_cluster_commands_after_restore(stage: Stage) -> Wrong | None:
    old, fleet = stage.started([20], sites={"relay": [0, 1, 2]})
    old.order("setpoint", "all", "--activation", "0.5", "--for-s", "600")
    backup, kept = back_up(old), old.nodes["relay:2"]["public"]
    old.end_nodes(SIGKILL, "relay:2")
    fleet.collect(50)
    wait_for("the devices to follow", lambda: all(fleet.orders()))

    new = Deployment(stage.binary, stage.folder / "new", "cluster")
    shutil.copytree(old.dir, new.dir, ignore=shutil.ignore_patterns("data"))
    shutil.copy(old.folder / "cluster.toml", new.folder)
    edit(new, lambda text: text.replace('"127.0.', '"127.1.').replace(kept.replace("127.0.", "127.1."), kept))
    if not stage.control:
        hosts = ["{ " + ", ".join(map(it.host, it.nodes)) + " }" for it in (old, new)]
        stage.drop(*(f"ip saddr {a} ip daddr {b}" for a, b in (hosts, hosts[::-1])))
    new.use_all_disks()
    start_restored(new, backup)
    new.order("emergency-stop")
    has_stopped = within(40, lambda: not fleet.commanded())
    return verdict(has_stopped, f"after a confirmed stop, {fleet.commanded()} of 20 devices follow the old cluster")
