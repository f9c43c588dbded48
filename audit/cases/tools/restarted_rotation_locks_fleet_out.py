"""The operator's machine is lost after step 1 of `rotate command`.

`admin/` is restored from its last backup, and the rotation is begun again, by keys.md. The devices must stay under
control. The control loses the machine before step 1.
"""

import shutil
import subprocess
import time

from harness import soon
from harness.procedures import roll

from ..case import Stage, Wrong, case, verdict


@case
def restarted_rotation_locks_fleet_out(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([15, 15])
    shutil.copytree(cluster.dir / "admin", stage.folder / "admin")

    def step(role: str) -> None:
        print(cluster.cli("rotate", "command"))
        roll(cluster, role)
        time.sleep(25)  # Every device has greeted by then, so the count of old keys has stopped rising.

    if not stage.control:
        step("relay")
    for file in cluster.dir.glob("nodes/*/*.toml"):
        file.unlink()
    shutil.copytree(stage.folder / "admin", cluster.dir / "admin", dirs_exist_ok=True)
    try:
        cluster.cli("init", str(stage.folder / "cluster.toml"))
        step("relay")
        step("controller")
        outcome = "every command exits 0"
    except subprocess.CalledProcessError as error:
        outcome = f"a step is refused: {error.stderr}"
    return verdict(
        soon(lambda: fleet.commanded() == 30),
        f"{fleet.commanded()} of 30 devices are commanded 25 s after step 2; {outcome}",
    )
