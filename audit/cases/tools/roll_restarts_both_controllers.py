"""The controllers have missed step 2 of `rotate command`, so the relays hold step 3 back. Then they are rolled.

The first controller doesn't come back, since the release is broken. The roll must stop there, and leave the second
running. In the control, the relays have not got step 3.
"""

import time

from harness import Deployment, Fleet, soon, wait_for

from ..case import Stage, Wrong, case, need, verdict
from .machines import installed


@case
def roll_restarts_both_controllers(stage: Stage) -> Wrong | None:
    cluster = Deployment.init(stage.binary, stage.folder, [4, 4])
    machines = installed(stage, cluster, wait_s=45)
    fleet = Fleet(cluster)
    fleet.switch_on(range(8))
    fleet.wait_until_steady()
    cluster.cli("rotate", "command")
    need(machines("roll", "relay"), "the roll of step 1 failed")
    cluster.cli("rotate", "command")
    if not stage.control:
        cluster.cli("rotate", "command")
        machines("roll", "relay:0")
        wait_for("the held list", lambda: "waits for a controller" in str(cluster.status()["cannot_spare"]))
    need(soon(lambda: fleet.commanded() == 8), "control has ended before the roll")
    # A release whose controller fails at its start.
    release = stage.folder / "nordlicht"
    release.write_text(release.read_text().replace("\n", '\n[ "$1" != controller ] || exit 2\n', 1))
    is_rolled = machines("roll", "controller")
    time.sleep(3)

    def up() -> list[int]:
        return [it["id"] for it in cluster.status()["nodes"] if it["role"] == "controller" and it["state"] == "up"]

    return verdict(
        soon(lambda: up() and fleet.commanded() == 8),
        f"the roll has succeeded: {is_rolled}; controllers that are up: {up()}; {fleet.commanded()} of 8 devices obey",
    )
