"""A window that is not `stale` must have every reading that was acked before its time range was asked for.

What gateway 0 sends to the other servers takes 0.4 s, and the gateway restarts.
In the control it restarts just before its link turns slow.
"""

from ..case import Stage, Wrong, case
from .misled import judge_windows, restart_misled


@case
def misled_gateway_shows_short_windows(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([10] * 4)
    restart_misled(stage, cluster, "gateway:0", sends_slowly=True)
    return judge_windows(cluster, fleet)
