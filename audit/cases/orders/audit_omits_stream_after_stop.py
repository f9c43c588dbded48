"""A stream's setpoint, a stop, a resume, and a new setpoint. The audit log must have "the first after any other order".

Control: a disarming and an arming stand between the two.
"""

import time

from ..case import Stage, Wrong, case, verdict


@case
def audit_omits_stream_after_stop(stage: Stage) -> Wrong | None:
    cluster, _ = stage.settled([20])
    between = ["disarm 0", "arm 0"] if stage.control else ["emergency-stop", "resume"]
    for order in ["stream 0 --mw 0.001 --hold-s 1", *between, "stream 0 --mw 0.05 --hold-s 86400"]:
        cluster.order(*order.split())
        time.sleep(1)
    last = cluster.get("/v1/audit")["entries"][-1]["order"]
    return verdict("0.05 MW" in last, f"0.05 MW runs for a day, and the audit log's last entry is: {last}")
