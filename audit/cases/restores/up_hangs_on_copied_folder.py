"""`up` must resume from a folder that was moved to another disk, or say what to do.

Such a move copies the folder. In the control it is only renamed.
"""

import shutil
import subprocess
import time

from harness import Cluster, Demo, within
from harness.tools import attempt

from ..case import Stage, Wrong, case, verdict


@case
def up_hangs_on_copied_folder(stage: Stage) -> Wrong | None:
    demo = Demo(stage.binary, stage.folder, 30)
    time.sleep(5)
    demo.stop()
    moved = Cluster(stage.binary, stage.folder, "moved")
    if stage.control:
        shutil.move(demo.dir, moved.dir)
    else:
        shutil.copytree(demo.dir, moved.dir)
    with (log := stage.folder / "moved.log").open("w") as file:
        subprocess.Popen([stage.binary, "up", "--dir", moved.dir], stdin=subprocess.DEVNULL, stdout=file, stderr=file)
    is_right = within(60, lambda: "use-this-disk" in log.read_text() or attempt(moved, "status", seconds=20).code == 0)
    return verdict(is_right, f"`up` says: {log.read_text().strip().splitlines()[-3:]}")
