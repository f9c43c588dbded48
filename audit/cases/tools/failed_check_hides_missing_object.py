"""An object is missing, and every disk is lost. The store fails once `rebuild` has prepared the cluster.

`rebuild` has seen by then that the object is missing, and must name it. In the control the store doesn't fail.
"""

import time

from harness import wait_for
from harness.object_store import ObjectStore, Request
from harness.procedures import stop_all
from harness.tools import attempt

from ..archive import with_old_readings
from ..case import Stage, Wrong, case, need, verdict

OUTAGE_S = 3


@case
def failed_check_hides_missing_object(stage: Stage) -> Wrong | None:
    store = ObjectStore()
    cluster = with_old_readings(stage, store)
    wait_for("the archive", lambda: store.named("list-") and len(store.named("readings-")) > 1, 120)
    time.sleep(10)
    stop_all(cluster)
    for name in cluster.nodes:
        cluster.wipe(name, unasked=True)
    key = store.named("readings-")[0]
    del store.objects[key]
    prepared = cluster.home("coordinator:0") / "data/form-cluster"

    class Failing(Request):
        def do_GET(self) -> None:
            if prepared.exists() and time.time() < prepared.stat().st_mtime + OUTAGE_S:
                self.answer(503, b"<Error><Code>SlowDown</Code></Error>")
            else:
                super().do_GET()

    if not stage.control:
        store.RequestHandlerClass = Failing
    code, said = attempt(cluster, "rebuild")
    need("Start all nodes" in said, said)
    return verdict(
        key.rpartition("/")[2] in said and "NOT COMPLETE" in said,
        f"`rebuild` says to start all nodes, and exits {code}; it says NOT COMPLETE: {'NOT COMPLETE' in said}",
    )
