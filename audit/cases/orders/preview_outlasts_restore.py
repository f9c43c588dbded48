"""A resume is previewed, and the cluster is then restored from a backup. That preview must not lift the restore's stop.

A new preview must name the restore and the setpoint that has come back, and its confirmation must pass. The control
leaves the old preview out.
"""

from harness import Json, wait_for
from harness.api import call
from harness.procedures import back_up, put_back

from ..case import Stage, Wrong, case, verdict


@case
def preview_outlasts_restore(stage: Stage) -> Wrong | None:
    cluster, _ = stage.started([20])

    def preview() -> Json | None:
        status, reply, _ = call(cluster, "/v1/resume?preview=true", b"")
        return reply if status == 200 else None

    def confirm(shown: Json) -> int:
        headers = {"If-Unchanged": f'"{shown["map_version"]}"'}
        return wait_for("an answer", lambda: {call(cluster, "/v1/resume", b"", headers)[0]} - {503}).pop()

    cluster.order("setpoint", "all", "--activation", "0.5", "--for-s", "600")
    backup = back_up(cluster)
    cluster.order("emergency-stop")
    cluster.order("clear-setpoint", "all")
    before = wait_for("a preview", preview)
    cluster.stop()
    put_back(cluster, backup)
    cluster.start()
    wait_for("the restore", lambda: cluster.status()["restored_to"])
    cluster.wait_until_healthy()
    old = 412 if stage.control else confirm(before)
    after = wait_for("a preview", preview)
    new = confirm(after)
    is_named = "RESTORED FROM A BACKUP" in str(after) and "Starts again, at once, the setpoint of +50%" in str(after)
    return verdict((old, new) == (412, 200) and is_named, f"the old preview got {old}, and the new one {new}: {after}")
