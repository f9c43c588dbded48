"""A backup is restored on new machines, which keep one relay's public address. The old nodes run on, cut off.

Their relays fall silent. Then the old coordinators restart, and the devices reboot. All must return to the new cluster,
and obey its stop. In the control the old coordinators keep running.
"""

import shutil
import time
from signal import SIGKILL

from harness import Deployment, wait_for, within
from harness.procedures import back_up, edit, start_restored

from ..case import Stage, Wrong, case, verdict


@case
def restarted_old_cluster_serves_again(stage: Stage) -> Wrong | None:
    old, fleet = stage.started([20], sites={"relay": [0, 1, 2]})
    backup, kept = back_up(old), old.nodes["relay:2"]["public"]
    old.end_nodes(SIGKILL, "relay:2")
    fleet.collect(25)

    new = Deployment(stage.binary, stage.folder / "new", "cluster")
    shutil.copytree(old.dir, new.dir, ignore=shutil.ignore_patterns("data"))
    shutil.copy(old.folder / "cluster.toml", new.folder)
    edit(new, lambda text: text.replace('"127.0.', '"127.1.').replace(kept.replace("127.0.", "127.1."), kept))
    hosts = ["{ " + ", ".join(map(it.host, it.nodes)) + " }" for it in (old, new)]
    stage.drop(*(f"ip saddr {a} ip daddr {b}" for a, b in (hosts, hosts[::-1])))
    new.use_all_disks()
    start_restored(new, backup)

    def reporting() -> int:
        return int(new.status()["regions"][0]["devices"])

    wait_for("the devices to come over", lambda: reporting() == 20)
    new.order("resume")
    fleet.wait_until_steady()
    if not stage.control:
        old.end_nodes(SIGKILL, *old.named("coordinator"))
        old.start_nodes(*old.named("coordinator"))
    time.sleep(20)
    fleet.switch_on(range(20))
    time.sleep(5)
    within(20, lambda: reporting() == 20)
    new.order("emergency-stop")
    return verdict(
        within(20, lambda: reporting() == 20 and not fleet.commanded()),
        f"of 20 devices, {fleet.acked_within(2)} get acks, {reporting()} report to the new cluster, "
        f"and {fleet.commanded()} are commanded after its confirmed stop",
    )
