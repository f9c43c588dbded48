"""After step 2 of `rotate command`, one controller is not rolled. Step 3 is rolled out to relays and controllers.

That roll, or one of just that controller, must give it its new key. The control rolls both controllers after step 2.
"""

from harness import Deployment, Fleet

from ..case import Stage, Wrong, case, need, verdict
from .machines import installed


@case
def roll_cannot_renew_ended_key(stage: Stage) -> Wrong | None:
    cluster = Deployment.init(stage.binary, stage.folder, [4, 4])
    machines = installed(stage, cluster, wait_s=40)
    fleet = Fleet(cluster)
    fleet.switch_on(range(8))
    fleet.wait_until_steady()
    for nodes in ("relay", "controller" if stage.control else "controller:0"):
        cluster.cli("rotate", "command")
        need(machines("roll", nodes), f"the roll of {nodes} failed")
    cluster.cli("rotate", "command")
    is_rolled = machines("roll", "relay", "controller") or machines("roll", "controller:1")
    return verdict(is_rolled, f"a roll has ended: {is_rolled}; `cannot_spare` is {cluster.status()['cannot_spare']}")
