"""A dead gateway's acked readings must get a second copy soon, whatever their age.

Devices hand in a backlog that is nearly 10 minutes old. A minute later its owner dies for good, and two idle gateways
run on. In the control the backlog is 5 minutes old.
"""

import time
from signal import SIGKILL

from harness import Deployment, wait_for, within
from harness.meters import SAVED, Meters
from harness.readings import pair

from ..case import Stage, Wrong, case, need, verdict

SIZES = [8]
EMPTY_PAGE_BYTES = 20


@case
def one_copy_for_long(stage: Stage) -> Wrong | None:
    cluster = Deployment.init(stage.binary, stage.folder, SIZES, 1)
    cluster.start()
    cluster.wait_until_healthy()
    meters = Meters(cluster, SIZES).start()
    meters.wait_for_acks()
    start = meters.now_ms() // 1000 * 1000 - (300_000 if stage.control else 580_000)
    old = meters.backlog(start, start + 2000)
    need(within(18, lambda: all(it.verdict == SAVED for it in old)), "the backlog was not saved")
    time.sleep(75)
    owner, _ = pair(cluster)
    cluster.end_nodes(SIGKILL, owner)
    wait_for("the failover", lambda: owner not in pair(cluster))

    def holders() -> int:
        running = [name.partition(":")[2] for name in cluster.named("gateway") if name != owner]
        paths = (f"/v1/gateways/{it}/blocks?ids=0&from={start}&to={start + 2000}" for it in running)
        return sum(len(cluster.open(path).read()) > EMPTY_PAGE_BYTES for path in paths)

    is_copied = within(90, lambda: holders() == 2)
    return verdict(is_copied, f"{holders()} running gateways have the {len(old)} acked readings")
