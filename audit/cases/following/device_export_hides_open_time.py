"""A gateway is away for an hour, so its feeder's windows are not final. It returns with readings that only it has.

`export --device` may leave `caveats` empty only if its file is whole for good. In the control the gateway is not away.
"""

import time
from signal import SIGKILL

from harness import Deployment, wait_for
from harness.api import now_ms
from harness.network import cut, heal
from harness.readings import pair, sealed
from harness.tools import export

from ..case import Stage, Wrong, need, timed_case, verdict
from .common import minutes_to, start, wait_until_final


@timed_case
def device_export_hides_open_time(stage: Stage) -> Wrong | None:
    cluster, first = Deployment.init(stage.binary, stage.folder, [4], drill=True), minutes_to(12)
    cluster.set_wall_clocks(first)
    fleet = start(cluster, range(4))
    began, (owner, _) = now_ms(cluster) // 200 * 200, pair(cluster)
    fleet.collect(25)
    # The owner saves what comes, and can't ack it. The devices lose power before they reach its heir.
    cut(cluster, [owner], [name for name in cluster.nodes if name != owner])
    time.sleep(0.45)
    fleet.delay_s = lambda device, port: None
    time.sleep(0.7)
    ended = now_ms(cluster) // 200 * 200
    cluster.end_nodes(SIGKILL, owner)
    heal()
    fleet.switch_off(range(4))
    fleet.delay_s = lambda device, port: 0
    cluster.stop()
    cluster.set_wall_clocks(first + 60)
    cluster.start_nodes(*(name for name in cluster.nodes if stage.control or name != owner))
    fleet.switch_on(range(4))
    fleet.collect(10)
    wait_for("sealed files", lambda: sealed(cluster))
    time.sleep(5)

    def one(kind: str, *options: object) -> tuple[int, str]:
        code, said, rows = export(cluster, kind, began, ended, *options)
        need(code == 0 and rows, said)
        return len(rows), rows[-1]["caveats"]

    before, of_all = one("device", 0), one("readings", "--allow-missing")[1]
    if not stage.control:
        cluster.start_nodes(owner)
    wait_until_final(cluster, began, ended)
    after = one("device", 0)
    need(stage.control or before[1] or after[0] > before[0], "the gateway has brought nothing")
    evidence = (
        f"{before[0]} rows with caveats '{before[1]}', while `export readings` said '{of_all}'; later {after[0]} rows"
    )
    return verdict(bool(before[1]) or before[0] == after[0], evidence)
