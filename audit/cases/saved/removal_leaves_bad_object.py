"""A gateway has the last copy of a file outside the archive, whose object is bad.

It is removed, unforced, while it restarts. The removal must be refused, or the readings kept. In the control the
gateway doesn't restart.
"""

import os
import time
from signal import SIGTERM

from harness import wait_for
from harness.object_store import ObjectStore
from harness.procedures import power_cut
from harness.readings import final_count, lacking, sealed, span, total
from harness.tools import begin, outcome

from ..case import Stage, Wrong, case, verdict


@case
def removal_leaves_bad_object(stage: Stage) -> Wrong | None:
    store = ObjectStore()
    os.environ |= {"NORDLICHT_ARCHIVE_KEY_ID": "made-up", "NORDLICHT_ARCHIVE_SECRET": "made-up"}
    cluster, fleet = stage.started([8], tables=f'[archive]\nurl = "{store.url}"\n', drill=True)
    acked = fleet.collect(50)
    power_cut(cluster, fleet, -48)
    wait_for("final windows", lambda: final_count(cluster, *span(acked)))

    def objects() -> list[str]:
        return [key for key in list(store.objects) if key.endswith(".sealed")]

    wait_for("the upload", objects)
    time.sleep(8)
    largest = max(sealed(cluster), key=lambda it: it.stat().st_size).name
    first, last = (it for it in cluster.named("gateway") if (cluster.home(it) / "data" / largest).exists())
    cluster.end_nodes(SIGTERM, first)
    cluster.wipe(first, unasked=True)
    cluster.start_nodes(first)
    fleet.collect(25)
    cluster.wait_until_healthy()
    for key in objects():
        store.objects[key] = bytes(len(store.objects[key]))
    if not stage.control:
        cluster.end_nodes(SIGTERM, last)
    removal = begin(cluster, "node", "remove", last)
    if not stage.control:
        time.sleep(5)
        cluster.start_nodes(last)
    if outcome(removal, 40)[0] != 0:
        return verdict(True, "the removal has not gone through")
    cluster.end_nodes(SIGTERM, last)
    fleet.collect(50)
    gone, losses = lacking(cluster, acked)[0], cluster.status()["losses"]
    return verdict(
        not gone,
        f"the removal needed no --force, and {gone} of {total(acked)} acked readings are gone; "
        f"{len(losses)} losses are named",
    )
