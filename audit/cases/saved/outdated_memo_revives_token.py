"""An admin's token is revoked after a backup, while one gateway of three is down.

At the restore, that one is back first, the second has a new disk, and the third is late. The token must stay refused.
In the control, all three run during the revocation.
"""

import time
from signal import SIGTERM

from harness.procedures import back_up, restore

from ..case import Stage, Wrong, case, verdict


@case
def outdated_memo_revives_token(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([2], drill=True)
    token = cluster.cli("token", "--role", "admin", "--name", "dismissed").strip()
    log = back_up(cluster)
    if not stage.control:
        cluster.end_nodes(SIGTERM, "gateway:0")
    cluster.order("revoke-token", token)
    fleet.collect(25)
    cluster.stop()
    cluster.wipe("gateway:1")
    restore(cluster, log, absent=["gateway:2"])
    time.sleep(8)
    version = cluster.status()["map_version"]
    status = cluster.post("/v1/resume", {"Authorization": f"Bearer {token}", "If-Match": f'"{version}"'})
    is_stopped = bool(cluster.status()["restored_to"])
    return verdict(status != 200 and is_stopped, f"the revoked token's resume got {status}; stopped: {is_stopped}")
