"""A device is revoked, and takes its safe default. The API must no longer say that it follows commands.

The control revokes nothing, so it does follow.
"""

import time

from harness import wait_for

from ..case import Stage, Wrong, case, verdict


@case
def revoked_device_shown_following(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([20])
    wait_for("a device that follows", lambda: cluster.get("/v1/devices/0")["following"])
    if not stage.control:
        cluster.enrol_rows(["0,,,revoke"])
        wait_for("its safe default", lambda: fleet.orders()[0] is None)
    time.sleep(15)
    shown, follows = cluster.get("/v1/devices/0"), fleet.orders()[0] is not None
    return verdict(
        bool(shown["following"]) == follows,
        f"for 15 s it has followed {'commands' if follows else 'none'}; "
        f"the API says {shown['state']}, and following: {shown['following']}",
    )
