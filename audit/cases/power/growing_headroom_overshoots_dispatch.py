"""A dispatch must stay under 140% when the sun comes out.

A park that feeds in 60 kW is curtailed by a dispatch of -30 kW. Eight seconds into it, the park's output and
headroom rise to 90 kW. That is played six times, since it depends on when the park next greets. The control leaves
the rise out.
"""

import time

from harness import Appliance, Trace

from ..case import Stage, Wrong, need, timed_case, verdict
from ..dispatch import dispatch
from .appliances import inverter, running, usual


@timed_case
def growing_headroom_overshoots_dispatch(stage: Stage) -> Wrong | None:
    park = inverter(60_000)
    cluster, fleet = running(stage, [20], [park, *(Appliance(500, 0, 0) for _ in range(19))])

    def shine(watts: int) -> None:
        with fleet.lock:
            park.baseline_w, park.down_w = -watts, watts
            park.follow(fleet.devices[0].order or 0)

    peaks, over_s = [], 0.0
    for turn in range(6):
        dispatch(cluster, -30_000)
        time.sleep(7 + turn / 2)
        need(abs(usual(fleet.given_w, 1) / -30_000 - 1) < 0.05, "the dispatch is not met before the rise")
        shine(60_000 if stage.control else 90_000)
        given = Trace(lambda: fleet.given_w() / -30_000, 9)
        peaks.append(max(given.values))
        over_s += given.seconds_with(lambda share: share > 1.4)
        cluster.order("clear-dispatch", "0")
        shine(60_000)
        time.sleep(4)
    return verdict(
        over_s < 0.2,
        (
            f"at six rises the dispatch peaked at {', '.join(f'{it:.0%}' for it in peaks)}; "
            f"over 140% for {over_s:.1f} s in all"
        ),
    )
