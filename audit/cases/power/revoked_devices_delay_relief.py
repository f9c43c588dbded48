"""Ten homes draw 60 kW on a feeder of 20 devices, whose default limit is 80 kW. The ten idle ones are revoked.

The limit is then 40 kW, and none of the demand is theirs, so the homes must be relieved.
Control: the operator has set that limit.
"""

import time

from harness import Appliance, Trace

from ..case import Stage, Wrong, timed_case, verdict

LIMIT_W = 40_000


@timed_case
def revoked_devices_delay_relief(stage: Stage) -> Wrong | None:
    homes = [Appliance(6_000, 3_000, 0) for _ in range(10)]
    cluster, _ = stage.settled([20, 20], appliances=homes + [Appliance(0, 0, 0) for _ in range(30)])
    if stage.control:
        cluster.order("feeder-limit", "0", "--watts", str(LIMIT_W))
    cluster.enrol_rows(f"{device},,,revoke" for device in range(10, 20))
    time.sleep(8)
    load = Trace(lambda: sum(it.true_w for it in homes), 20)
    over_s = load.seconds_with(lambda watts: watts > 1.02 * LIMIT_W)
    return verdict(
        over_s < 1,
        f"from 8 s after the revocation, the feeder was over its limit for {over_s:.1f} of 20 s, "
        f"at up to {max(load.values) / LIMIT_W:.0%}",
    )
