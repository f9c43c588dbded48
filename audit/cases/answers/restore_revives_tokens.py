"""An admin's token is revoked after a backup.

It must stay refused after the restore. The control revokes it before the backup.
"""

import time

from harness import wait_for
from harness.procedures import back_up, restore

from ..case import NoVerdict, Stage, Wrong, case, verdict


@case
def restore_revives_tokens(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([2], drill=True)
    token = cluster.cli("token", "--role", "admin", "--name", "dismissed").strip()
    if stage.control:
        cluster.order("revoke-token", token)
        time.sleep(1)
    log = back_up(cluster)
    if not stage.control:
        cluster.order("revoke-token", token)

    def resume() -> int | None:
        version = wait_for("a status", cluster.status)["map_version"]
        return cluster.post("/v1/resume", {"Authorization": f"Bearer {token}", "If-Match": f'"{version}"'})

    if (before := resume()) != 401:
        raise NoVerdict(f"the revoked token got {before}")
    fleet.collect(25)
    restore(cluster, log)
    fleet.collect(50)
    after, is_stopped = resume(), bool(cluster.status()["restored_to"])
    return verdict(
        after != 200 and is_stopped,
        f"the revoked token's resume got 401 before the restore and {after} after it; still stopped: {is_stopped}",
    )
