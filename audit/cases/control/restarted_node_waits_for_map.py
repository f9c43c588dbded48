"""12 regions have sold a month. Their controllers restart five times, and must command within 5 s of each start.

The control sells a day.
"""

import time
from signal import SIGKILL

from harness import within

from ..case import Stage, Wrong, need, timed_case
from ..market import QUARTER, load, now_s, trading, utc


@timed_case
def restarted_node_waits_for_map(stage: Stage) -> Wrong | None:
    cluster, fleet = trading(stage, [4] * 12, 12)
    first = now_s(cluster) // QUARTER * QUARTER + 3600
    rows = [
        f"{id},{product},{utc(first + QUARTER * quarter)},{0.001 * (1 + quarter % 2)}"
        for id in range(12)
        for product in ["fcr_n", "fcr_d_up", "fcr_d_down", "afrr_up", "afrr_down"]
        for quarter in range(96 * (1 if stage.control else 30))
    ]
    done = load(cluster, ["region,product,from,mw", *rows])
    need(done.code == 0, done.said)
    for restart in range(1, 6):
        cluster.end_nodes(SIGKILL, *cluster.named("controller"))
        time.sleep(2.2)
        cluster.start_nodes(*cluster.named("controller"))
        if not within(5, fleet.commanded):
            return Wrong(f"5 s after restart {restart}, no device has a command")
    return None
