"""The operator's machine is lost in step 3 of `rotate command`, after the first relay's restart.

By keys.md, `admin/` is restored and the steps are taken again. The devices must stay under control. In the control the
machine is lost before that restart.
"""

import contextlib
import shutil
import subprocess
import time
from signal import SIGTERM

from harness import soon
from harness.procedures import roll

from ..case import Stage, Wrong, case, verdict


@case
def repeated_rotation_ends_control(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([5, 5])
    shutil.copytree(cluster.dir / "admin", stage.folder / "admin")
    cluster.cli("rotate", "command")
    roll(cluster, "relay")
    cluster.cli("rotate", "command")
    roll(cluster, "controller")
    cluster.cli("rotate", "command")
    if not stage.control:
        cluster.end_nodes(SIGTERM, "relay:0")
        cluster.start_nodes("relay:0")
    time.sleep(25)  # Every device has greeted by then.
    fleet.wait_until_steady()

    shutil.copytree(stage.folder / "admin", cluster.dir / "admin", dirs_exist_ok=True)
    # To refuse the step, or its roll, is right too.
    with contextlib.suppress(*[] if stage.control else [subprocess.CalledProcessError]):
        cluster.cli("rotate", "command")
        roll(cluster, "relay", "controller")
    time.sleep(8)
    return verdict(
        soon(lambda: fleet.commanded() == 10),
        f"after step 1, {fleet.commanded()} of 10 devices are commanded, "
        f"and `cannot_spare` is {cluster.status()['cannot_spare']}",
    )
