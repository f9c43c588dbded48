"""A sealed object turns to zeros in the archive, and then every disk is lost.

`rebuild` must name the object and exit 1. The control damages nothing, and `rebuild` must exit 0.
"""

import time

from harness import wait_for
from harness.object_store import ObjectStore
from harness.procedures import stop_all
from harness.tools import attempt

from ..archive import with_old_readings
from ..case import Stage, Wrong, case, verdict


@case
def rebuild_passes_rotten_object(stage: Stage) -> Wrong | None:
    store = ObjectStore()
    cluster = with_old_readings(stage, store)
    wait_for("the archive", lambda: store.named("list-") and store.named("readings-"), 120)
    time.sleep(10)
    stop_all(cluster)
    for name in cluster.nodes:
        cluster.wipe(name, unasked=True)
    key = store.named("readings-")[0]
    if not stage.control:
        store.objects[key] = bytes(len(store.objects[key]))
    code, said = attempt(cluster, "rebuild")
    return verdict(code == (not stage.control), f"`rebuild` exits {code}: {said.splitlines()[0]}")
