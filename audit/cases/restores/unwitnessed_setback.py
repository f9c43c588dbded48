"""A restore puts a gateway on a snapshot of some seconds before a crash, and its partner's disk is gone.

The readings that were acked since must be in a named loss, or their pages stale. The aggregators keep their disks.
In the control the gateway keeps its disk too.
"""

import shutil
import signal

from harness import within
from harness.procedures import back_up, first_minute, power_cut, restore
from harness.readings import lacking, pair, span, total, windows

from ..case import Stage, Wrong, case, verdict
from .steps import remarks


@case
def unwitnessed_setback(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([8], drill=True, minute=(minute := first_minute()))
    backup = back_up(cluster)
    earlier = fleet.collect(30)
    fleet.collect(30)
    kept, gone = pair(cluster)
    data, snapshot = cluster.home(kept) / "data", cluster.folder / "snapshot"
    cluster.running[kept].send_signal(signal.SIGSTOP)
    shutil.copytree(data, snapshot)
    cluster.running[kept].send_signal(signal.SIGCONT)
    fleet.collect(2)
    acked = fleet.collect(6)
    cluster.stop()
    fleet.switch_off(range(8))
    if not stage.control:
        for path in data.iterdir():
            path.unlink()
        shutil.copytree(snapshot, data, dirs_exist_ok=True)
    fleet.switch_on(range(8))
    restore(cluster, backup, [gone])
    cluster.order("node", "remove", gone, "--force")
    fleet.collect(10)
    cluster.order("resume")
    power_cut(cluster, fleet, minute + 25, [gone])
    # The whole undone time is stale until it has been compared. The time before the snapshot must then be whole again.
    is_narrow = within(60, lambda: not any(it["stale"] for it in windows(cluster, *span(earlier))[:1]))
    missing, unmarked = lacking(cluster, acked)
    evidence = (
        f"of {total(acked)} acked readings {missing} are gone, {unmarked} from pages that are not stale; "
        f"earlier time is whole: {is_narrow}; {remarks(cluster)}"
    )
    return verdict(not unmarked and is_narrow, evidence)
