"""After step 2 of `rotate command`, one controller is not rolled. Step 3 is rolled out to relays and controllers.

That roll, or one of just that controller, must give it its new key. The control rolls both controllers after step 2.
"""

import os

from harness import Deployment, Fleet
from harness.procedures import edit
from harness.tools import run

from ..case import ROOT, Stage, Wrong, case, need, verdict


@case
def roll_cannot_renew_ended_key(stage: Stage) -> Wrong | None:
    cluster = Deployment.init(stage.binary, stage.folder, [4, 4])
    edit(cluster, lambda text: 'data_root = "/var/lib/nordlicht"\n' + text)
    # It spares each machine a copy, and cuts the script's wait from 10 minutes to 40 s.
    wrapper = f'#!/bin/bash\n[ "${{*: -1}}" != --wait ] || set -- "$@" 40\nexec {stage.binary} "$@"\n'
    (stage.folder / "nordlicht").write_text(wrapper)
    (stage.folder / "nordlicht").chmod(0o755)
    path = f"{stage.folder}:{ROOT}/audit/cases/machines:{os.environ['PATH']}"
    env = os.environ | {"PATH": path, "MACHINES": str(stage.folder / "machines")}

    def machines(action: str, *nodes: str) -> bool:
        return run(ROOT / "deploy/machines", action, cluster.dir, *nodes, env=env).code == 0

    need(machines("install"), "the install failed")
    fleet = Fleet(cluster)
    fleet.switch_on(range(8))
    fleet.wait_until_steady()
    for nodes in ("relay", "controller" if stage.control else "controller:0"):
        cluster.cli("rotate", "command")
        need(machines("roll", nodes), f"the roll of {nodes} failed")
    cluster.cli("rotate", "command")
    is_rolled = machines("roll", "relay", "controller") or machines("roll", "controller:1")
    return verdict(is_rolled, f"a roll has ended: {is_rolled}; `cannot_spare` is {cluster.status()['cannot_spare']}")
