"""A window that is not `stale` must have every reading that was acked before its time range was asked for.

What the other servers send to aggregator 0 takes 0.4 s, and the aggregator restarts.
In the control it restarts just before its link turns slow.
"""

from ..case import Stage, Wrong, case
from .misled import judge_windows, restart_misled


@case
def misled_aggregator_shows_short_windows(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([10] * 4)
    restart_misled(stage, cluster, "aggregator:0", sends_slowly=False)
    return judge_windows(cluster, fleet)
