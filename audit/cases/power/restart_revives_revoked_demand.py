"""A feeder is at 90% of its limit. Five devices are taken out, revoked and replaced. The controllers restart in turn.

The demand stays the same, so nobody may be curtailed once the old tickets have ended. Control: they don't restart.
"""

import statistics
import time
from signal import SIGTERM

from harness import Trace

from ..case import Stage, Wrong, timed_case, verdict
from ..steering import LIMIT_W
from .replaced_devices_curtail_feeder import NEW, OLD, near_its_limit


@timed_case
def restart_revives_revoked_demand(stage: Stage) -> Wrong | None:
    cluster, fleet = near_its_limit(stage)
    fleet.switch_off(OLD)
    cluster.enrol_rows([f"{it},,,revoke" for it in OLD] + [f"{it},0,0,enrol" for it in NEW])
    for controller in [] if stage.control else cluster.named("controller"):
        cluster.end_nodes(SIGTERM, controller)
        cluster.start_nodes(controller)
        time.sleep(2)
    time.sleep(12)
    fleet.switch_on(NEW)
    time.sleep(10)
    share = statistics.median(Trace(fleet.load_w, 5).values) / LIMIT_W
    return verdict(share > 0.88, f"a feeder that wants 90% of its limit draws {share:.0%}")
