"""A gateway's machine has a full table of connections, so known flows go on and new ones are dropped. Another dies.

Feeders must stop moving to the first by choice: from 25 s later, all devices must get acks for most of the time. In the
control the table has room.
"""

import time
from signal import SIGKILL

from harness.network import drop

from ..case import Stage, Wrong, timed_case, verdict


@timed_case
def full_conntrack_darkens_feeders(stage: Stage) -> Wrong | None:
    # Any such rule makes the kernel track flows.
    drop("ct state invalid ip daddr 192.0.2.1", heals=False)
    cluster, fleet = stage.settled([4] * 18)
    if not stage.control:
        drop(*(f"ct state new ip {end} {cluster.host('gateway:1')}" for end in ("saddr", "daddr")))
    cluster.end_nodes(SIGKILL, "gateway:0")
    time.sleep(25)
    acked = [fleet.acked_within(3) for _ in range(14)]
    short = sum(it < 72 for it in acked)
    return verdict(short <= 3, f"in {short} of 14 spans of 3 s, some of the 72 devices got no ack: {acked}")
