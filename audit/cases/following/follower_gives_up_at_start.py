"""A follower is started while the cluster is away for 45 s, as after a power cut. It must wait, and then deliver.

In the control it is started before the cluster goes away.
"""

import time

from harness import Deployment, within
from harness.follower import Follower, acked_until, compare

from ..case import Stage, Wrong, case, verdict
from .common import start


@case
def follower_gives_up_at_start(stage: Stage) -> Wrong | None:
    cluster = Deployment.init(stage.binary, stage.folder, [4])
    fleet = start(cluster, range(4))
    follower = Follower(cluster, "readings", "--from", 0)
    follower.wait_for_rows()
    cluster.stop()
    if not stage.control:
        follower.end()
        follower.start()
    time.sleep(45)
    cluster.start()
    fleet.collect(10)
    end = acked_until(cluster, fleet)
    is_whole = within(60, lambda: compare(follower.table(), fleet.saved, end) == (0, 0))
    missing, said = compare(follower.table(), fleet.saved, end)[0], follower.log.read_text().splitlines()[-1]
    return verdict(
        is_whole, f"its exit code is {follower.process.poll()}, and {missing} acked readings have no row: {said}"
    )
