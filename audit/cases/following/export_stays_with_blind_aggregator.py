"""An export must succeed while every gateway runs and one aggregator of two can serve it.

Aggregator 0 hears no gateway. In the control it is aggregator 1 that hears none.
"""

import time

from harness.follower import acked_until
from harness.network import cut
from harness.tools import export

from ..case import Stage, Wrong, case, verdict


@case
def export_stays_with_blind_aggregator(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([10] * 4)
    time.sleep(5)
    end = acked_until(cluster, fleet)
    time.sleep(2)
    cut(cluster, [f"aggregator:{int(stage.control)}"], cluster.named("gateway"))
    time.sleep(5)
    acked, began = sum(end - 3000 <= ms < end for times in fleet.saved.values() for ms in set(times)), time.monotonic()
    code, said, rows = export(cluster, "readings", end - 3000, end)
    evidence = (
        f"the export exits {code} after {time.monotonic() - began:.0f} s, with {len(rows)} of {acked} readings: {said}"
    )
    return verdict(code == 0 and len(rows) == acked, evidence)
