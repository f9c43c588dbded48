"""`node remove` without --force must not delete acked readings that `readings_bytes` had room for before it.

In the control the limit has room for the removed gateway's files too, and the removal must succeed.
"""

import time

from harness import soon, wait_for
from harness.procedures import edit, first_minute, power_cut, roll
from harness.readings import lacking, sealed
from harness.tools import attempt

from ..case import Stage, Wrong, case, need, verdict


@case
def drain_deletes_history(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([2] * 6, drill=True, minute=(minute := first_minute()))
    periods = []
    for minutes in (11, 22, 33, 55):
        periods.append(fleet.collect(25))
        power_cut(cluster, fleet, minute + minutes)
    wait_for("sealing", lambda: len({file.name.split("-")[1] for file in sealed(cluster)}) >= 4)
    time.sleep(5)
    fullest = max(sum(file.stat().st_size for file in sealed(cluster, name)) for name in cluster.named("gateway"))
    limit = int(fullest * (3 if stage.control else 1.15))
    edit(cluster, lambda text: text.replace("[[node]]", f"[retention]\nreadings_bytes = {limit}\n[[node]]", 1))
    roll(cluster, "coordinator")

    def has_all() -> bool:
        return not any(lacking(cluster, it)[0] for it in periods)

    need(soon(has_all), "the limit has deleted readings before the removal")
    code, said = attempt(cluster, "node", "remove", "gateway:2", "--wait-s", "60", seconds=90)
    need(code == 0 or not stage.control, said)
    time.sleep(5)
    return verdict(soon(has_all), f"the removal exits {code}: {said}; all acked readings are left: {has_all()}")
