"""A window that is not stale must count only readings that are on two disks.

The only two gateways are cut apart. Devices that reach only the owner send a backlog that is nearly 10 minutes old,
which it saves and can't ack. The cut heals once that time has left the ledgers. In the control there is no cut.
"""

import time

from harness import Deployment, wait_for
from harness.meters import SAVED
from harness.network import cut, heal
from harness.readings import pair

from ..case import Stage, Wrong, long_timed_case, need, verdict
from .metered import reporting, started, windows

SIZES = [8]


def has_blocks(cluster: Deployment, gateway: str, start: int, end: int) -> bool:
    """A page without blocks has a few bytes."""
    path = f"/v1/gateways/{gateway.partition(':')[2]}/blocks?ids=0&from={start}&to={end}"
    with wait_for("a page of blocks", lambda: cluster.open(path)) as reply:
        return len(reply.read()) >= 20


@long_timed_case
def windows_count_one_disk(stage: Stage) -> Wrong | None:
    cluster = started(stage, SIZES, {"gateway": [0, 1]})
    meters = reporting(cluster, SIZES)
    owner, copy = pair(cluster)
    if not stage.control:
        cut(cluster, [owner], [copy])
    meters.arrives = lambda meter, address: address[1] == cluster.port(owner)
    start = meters.now_ms() // 10_000 * 10_000 - 590_000
    start += 10_000 * (meters.now_ms() - start > 596_000)
    meters.send_now(old := meters.backlog(start, start + 2000))
    time.sleep((start + 662_000 - meters.now_ms()) / 1000)
    need(any(it.verdict == SAVED for it in old) == stage.control, "the backlog's acks don't fit the cut")
    wrong = 0
    for look in range(40):
        if look == 20 and not stage.control:
            heal()
        time.sleep(1)
        is_counted = any(it["revision"] and not it["stale"] for it in windows(cluster, start, start + 2000))
        wrong += is_counted and not all(has_blocks(cluster, it, start, start + 2000) for it in (owner, copy))
    return verdict(not wrong, f"in {wrong} of 40 looks, unmarked windows count readings that only one gateway has")
