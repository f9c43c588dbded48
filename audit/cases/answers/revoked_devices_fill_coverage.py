"""After a forced revocation, no window that is not stale may count the revoked devices.

A feeder has 20 devices, of which the first 10 run. Its two gateways are cut off from all other nodes, and those 10 are
revoked with --force. None of the 10 that stay enrolled ever reports. In the control there is no cut.
"""

import re
import time
from datetime import datetime
from functools import partial

from harness import wait_for
from harness.meters import Meters
from harness.network import cut, heal
from harness.readings import pair

from ..case import Stage, Wrong, case, verdict
from .metered import started, windows

SIZES = [20]


@case
def revoked_devices_fill_coverage(stage: Stage) -> Wrong | None:
    return play(stage, 0)


@partial(case, cores=1, is_long=True)
def revoked_devices_fill_coverage_in_long_cut(stage: Stage) -> Wrong | None:
    """The devices soon stop, and the cut lasts until their readings have left the ledgers."""
    return play(stage, 660)


def play(stage: Stage, silent_s: int) -> Wrong | None:
    cluster = started(stage, SIZES)
    meters = Meters(cluster, SIZES)
    del meters.all[10:]
    meters.start().wait_for_acks()
    holders = pair(cluster)
    if not stage.control:
        cut(cluster, holders, [it for it in cluster.nodes if it not in holders])
    said = cluster.cli("enrol", "--force", str(cluster.enrolment(f"{device},0,0,revoke" for device in range(10))))
    since = round(datetime.fromisoformat(re.findall(r"\d{4}-\d\d-\d\d[T ][\d:.]+Z", said)[0]).timestamp() * 1000)
    time.sleep(max(0, since + 6000 - meters.now_ms()) / 1000)
    meters.switch(not silent_s)
    time.sleep(silent_s)
    if not stage.control:
        heal()
    cluster.wait_until_healthy()
    time.sleep(10)
    found = wait_for("windows", lambda: windows(cluster, since, since + 5000))
    wrong = [it["coverage"] for it in found if it["revision"] and not it["stale"]]
    said = f"{len(wrong)} of {len(found)} windows count revoked devices unmarked, at a coverage of {wrong[:3]}"
    return verdict(not wrong, said)
