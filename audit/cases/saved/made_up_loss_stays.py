"""A gateway returns with every reading of a lost file, and a few that were never acked. The loss must be withdrawn.

In the control its log has only the file's readings.
"""

from harness import within
from harness.readings import page, span, total
from harness.tools import export

from ..case import Stage, Wrong, case, verdict
from .supplements import lost_then_supplemented


@case
def made_up_loss_stays(stage: Stage) -> Wrong | None:
    cluster, _, acked, *_ = lost_then_supplemented(stage)
    sure = [it for it in cluster.status()["losses"] if not it["possible"]]
    cause, code = page(cluster, 0, acked[0])["stale_cause"], export(cluster, "readings", *span(acked))[0]
    return verdict(
        not sure,
        f"all {total(acked)} acked readings are back; {len(sure)} losses are named as sure, "
        f"a page's stale_cause is {cause}, and an export exits {code}",
    )


@case
def returned_readings_stay_marked(stage: Stage) -> Wrong | None:
    """Not even a possible loss may stay, and the other readings are kept."""
    cluster, _, acked, *_ = lost_then_supplemented(stage)
    losses, (start, end) = cluster.status()["losses"], span(acked)
    times = [start, end + 2000]
    has_others = stage.control or within(10, lambda: any(page(cluster, it, times)["late"] for it in acked))
    return verdict(
        not losses and has_others,
        f"all {total(acked)} acked readings are back, and {len(losses)} losses are named; late ones: {has_others}",
    )
