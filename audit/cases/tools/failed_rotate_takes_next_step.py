"""`rotate links` fails, because its output goes to a full disk. keys.md says that a repeat finishes that step, and
takes no other. The operator repeats it, and reloads the first nodes. In the control, the first run fails on a node's
file instead.
"""

import subprocess
import time
from signal import SIGHUP

from harness import soon

from ..case import Stage, Wrong, case, verdict


@case
def failed_rotate_takes_next_step(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([15, 15])
    obstacle = cluster.home("relay:0") / "secrets.new"
    if stage.control:
        obstacle.mkdir()
    with open("/dev/null" if stage.control else "/dev/full", "w") as out:
        first = subprocess.run(
            [stage.binary, "rotate", "links", "--dir", cluster.dir], stdout=out, stderr=subprocess.PIPE, text=True
        )
    if first.returncode == 0:
        return verdict(True, "the first run did not fail")
    if stage.control:
        obstacle.rmdir()
    step = cluster.cli("rotate", "links").splitlines()[0]
    for name in cluster.named("coordinator"):
        cluster.running[name].send_signal(SIGHUP)
    time.sleep(6)
    return verdict(
        step.startswith("Step 1") and soon(lambda: fleet.commanded() == 30),
        f"the first run exits {first.returncode}, and its repeat says {step!r}; with the coordinators reloaded, "
        f"{fleet.commanded()} of 30 devices are commanded",
    )
