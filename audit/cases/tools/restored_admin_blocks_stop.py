"""The operator's machine is lost just after the roll of `rotate tokens`, before the backup that keys.md asks for then.

`admin/` is restored from its last backup, and the step and its roll are repeated. The operator must then be able to
stop the fleet. The control loses the machine before the rotation.
"""

import shutil

from harness import Deployment, Fleet, within
from harness.tools import attempt

from ..case import Stage, Wrong, case, need, verdict
from .machines import installed


@case
def restored_admin_blocks_stop(stage: Stage) -> Wrong | None:
    cluster = Deployment.init(stage.binary, stage.folder, [2, 2])
    machines = installed(stage, cluster, wait_s=60)
    fleet = Fleet(cluster)
    fleet.switch_on(range(4))
    fleet.wait_until_steady()
    shutil.copytree(cluster.dir / "admin", stage.folder / "backup/admin")
    shutil.copy(cluster.dir / "cluster.toml", stage.folder / "backup")
    if not stage.control:
        cluster.cli("rotate", "tokens")
        need(machines("roll", "aggregator", "coordinator"), "the first roll failed")
    shutil.rmtree(cluster.dir)
    shutil.copytree(stage.folder / "backup", cluster.dir)
    codes = [attempt(cluster, "init", cluster.dir / "cluster.toml").code, attempt(cluster, "rotate", "tokens").code]
    is_rolled = machines("roll", "aggregator", "coordinator")
    stop = attempt(cluster, "emergency-stop")
    within(4, lambda: not fleet.commanded())
    return verdict(
        not (stop.code or fleet.commanded()),
        f"`init` and `rotate` exit {codes}; the roll has ended: {is_rolled}; {fleet.commanded()} of 4 devices obey; "
        f"`emergency-stop` exits {stop.code}: {stop.said[:200]}",
    )
