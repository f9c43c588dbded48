"""A backlog that a slow disk saves just after it has turned 10 minutes old must be counted once acked, or be stale.

The copy's disk stalls for 4 s while devices hand in their oldest readings. Meanwhile one aggregator is cut off from the
gateways, and it is asked after the acks. In the control the readings are 9 minutes old.
"""

import time

from harness import Deployment, wait_for
from harness.disks import Disk
from harness.meters import SAVED
from harness.network import cut
from harness.readings import pair

from ..case import Stage, Wrong, need, timed_case, verdict
from .metered import reporting, windows

SIZES = [10]


@timed_case
def slow_commit_escapes_stale_mark(stage: Stage) -> Wrong | None:
    cluster = Deployment.init(stage.binary, stage.folder, SIZES, 1, sites={"gateway": [0, 1]})
    disks = {name: Disk(cluster, name) for name in cluster.named("gateway")}
    for disk in disks.values():
        disk.allow_hanging()
    cluster.start()
    cluster.wait_until_healthy()
    meters = reporting(cluster, SIZES)
    time.sleep(5)
    _, copy = pair(cluster)
    disks[copy].hang()
    start = meters.now_ms() // 200 * 200 - (540_000 if stage.control else 599_200)
    meters.send_now(old := meters.backlog(start, start + 1000))
    time.sleep(3.5)
    cut(cluster, ["aggregator:0"], cluster.named("gateway"))
    time.sleep(0.5)
    with (cluster.home(copy) / "ailment").open("r+b") as file:
        file.write(b"\0")
    wait_for("the backlog's verdicts", lambda: all(it.verdict is not None for it in old), 10)
    need(all(it.verdict == SAVED for it in old), "the backlog came too late")
    until, short = time.monotonic() + 20, []
    while time.monotonic() < until:
        short += [it for it in windows(cluster, start, start + 1000) if it["revision"] < 10 and not it["stale"]]
        time.sleep(0.2)
    return verdict(not short, f"after the acks, aggregator:0 gave {len(short)} short windows unmarked")
