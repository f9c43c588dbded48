"""A follower catches up on 24 hours while devices report. Its cursor may hold 13 minutes of readings, and no more.

The files are taken away as they come. The bound allows 3 bytes a reading and three segments of 128 MiB.
In the control the devices are off, so there are no new readings beside the old.
"""

import time

from harness import Deployment, wait_for
from harness.api import now_ms
from harness.follower import Follower

from ..case import Stage, Wrong, case_by_name, need, verdict
from .common import MINUTE_MS, bytes_in, wait_until_final

DEVICES, HOURS = 1000, 24
SCENARIO = f"""seed = 5
duration_s = 1
history = {{ hours = {HOURS} }}
cluster = {{ gateways = 2, aggregators = 1, controllers = 1, relays = 2, coordinators = 1 }}
fleet = {{ devices = {DEVICES}, feeders = 2, regions = 1 }}
"""
PROMISED = 13 * 60 * 5 * DEVICES * 3
BOUND = PROMISED + 3 * (128 << 20)


@case_by_name(cores=2)
def cursor_keeps_whole_backlog(stage: Stage) -> Wrong | None:
    cluster = Deployment.founded(stage.binary, stage.folder, SCENARIO)
    cluster.start()
    cluster.wait_until_healthy()
    if not stage.control:
        cluster.start_fleet()
    first, until = cluster.get("/v1/stock")["first"], now_ms(cluster) - 30 * MINUTE_MS
    wait_until_final(cluster, first, until, 200)
    follower = Follower(cluster, "readings", "--from", 0)
    wait_for("the cursor", lambda: follower.whole_until() >= 0)
    most, deadline = 0, time.monotonic() + 200
    while follower.whole_until() < until:
        need(time.monotonic() < deadline, "it has not caught up")
        most = max(most, bytes_in(follower.out / ".cursor"))
        for file in follower.out.glob("2*/*.parquet"):
            file.unlink()
        time.sleep(0.2)
    need("waiting" not in follower.log.read_text(), "some time could not be checked")
    minutes = 13 * most / PROMISED
    evidence = f"the cursor grew to {most / 1e6:.0f} MB, or {minutes:.0f} minutes at 3 bytes"
    return verdict(most <= BOUND, evidence)
