"""A feeder of slow meters, some of which get no commands, must be relieved or marked.

20 devices with meters of 2.5 s would draw 150% of the limit. Half hear no command, and the rest could relieve the
feeder alone. In the control the meters take 1 s.
"""

import time

from ..case import Stage, Wrong, timed_case, verdict
from ..dispatch import limit
from .appliances import SlowlyMetered, mark, running


@timed_case
def deaf_slow_meters_hide_overload(stage: Stage) -> Wrong | None:
    slow = [SlowlyMetered(3000, 4000, 3000, gap_s=1.0 if stage.control else 2.5) for _ in range(20)]
    cluster, fleet = running(stage, [20, 20], slow)
    fleet.deaf = set(range(0, 20, 2))
    limit(cluster, 40_000, 0)
    time.sleep(15)
    seen = []
    for _ in range(60):
        seen.append((fleet.load_w() / 40_000, mark(cluster), fleet.devices[1].order))
        time.sleep(0.5)
    over = [it for it in seen if it[0] > 1.01]
    unmarked = [it for it in over if it[1] not in ("overloaded", "at_risk")]
    loads, orders = sorted(it[0] for it in seen), sorted(it[2] or 0 for it in seen)
    evidence = (
        f"from 15 to 45 s the feeder drew {loads[0]:.0%} to {loads[-1]:.0%}, median {loads[30]:.0%}, "
        f"under orders of {orders[0]} to {orders[-1]}"
    )
    return verdict(
        len(over) <= 4,
        (f"{evidence}; it was overloaded in {len(over)} of 60 looks, and unmarked in {len(unmarked)} of those"),
    )
