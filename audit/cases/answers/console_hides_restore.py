"""A restore has undone a feeder's limit. The console must say so before it lets an operator resume.

The control asks `nordlicht status`.
"""

import time

from harness.console import Console
from harness.procedures import back_up, restore

from ..case import Stage, Wrong, case, verdict


@case
def console_hides_restore(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([20])
    backup = back_up(cluster)
    cluster.order("feeder-limit", "0", "--watts", "20000", "--force")
    fleet.collect(25)
    restore(cluster, backup)
    fleet.collect(25)
    if stage.control:
        said = cluster.cli("status")
    else:
        console = Console(cluster, "operator")
        time.sleep(4)
        console.click("#resume")
        said = f"{console.text('#alarms')} {console.text('#confirm')}"
        print(console.text("#audit"))
    return verdict("backup" in said.lower() and "undone" in said.lower(), f"the operator reads: {said}")
