"""An aggregator of an upgraded cluster goes back to 0.5.1, in $NORDLICHT_0_5_1, on an empty folder.

It can't read readings without a frequency, so it may not answer as if it served. In the control it stays stopped.
"""

import os
from pathlib import Path
from signal import SIGTERM

from harness import within

from ..case import Stage, Wrong, case_by_name, need, verdict


@case_by_name(cores=1)
def old_gateway_joins_after_upgrade(stage: Stage) -> Wrong | None:
    need("NORDLICHT_0_5_1" in os.environ, "NORDLICHT_0_5_1 names no binary")
    cluster, fleet = stage.started([2, 2])
    fleet.collect(25)
    cluster.end_nodes(SIGTERM, "aggregator:1")
    cluster.wipe("aggregator:1")
    if not stage.control:
        cluster.binary = Path(os.environ["NORDLICHT_0_5_1"])
        cluster.start_nodes("aggregator:1")
    answers = within(20, lambda: cluster.get("/v1/status", cluster.apis["aggregator:1"]))
    return verdict(not answers, "an aggregator of 0.5.1 answers for the upgraded cluster")
