"""Before format 6, nodes can go back to 0.5.1 one at a time. The operator begins with the coordinators.

Two of three gateways run 0.6. Either `status --wait` holds that up and names the order, or all devices get acks after
the next enrolment. In the control the gateways go back first.
"""

import shutil
import time
from signal import SIGTERM

from harness.tools import attempt

from ..case import Stage, Wrong, case_by_name, verdict
from ..restores.steps import are_acked, remarks
from .steps import begin_upgrade, old_release, started_on_old_release, upgrade

NEW = [900_000, 900_001, 900_002]


@case_by_name(cores=2)
def way_back_stops_acks(stage: Stage) -> Wrong | None:
    cluster, fleet = started_on_old_release(stage, [4, 4, 4])
    coordinators, gateways = cluster.named("coordinator"), ["gateway:0", "gateway:1"]
    begin_upgrade(stage, cluster)
    upgrade(cluster, *coordinators, *cluster.named("aggregator"), *gateways)
    cluster.binary = old_release()
    for name in gateways * stage.control + coordinators:
        if (spare := attempt(cluster, "status", "--wait", "60", seconds=90)).code:
            return verdict(not stage.control and "begin with the gateways" in spare.said, f"before {name}: {spare}")
        cluster.end_nodes(SIGTERM, name)
        shutil.move(cluster.home(name) / "data", cluster.home(name) / "aside")
        cluster.start_nodes(name)
        cluster.wait_until_healthy()
    cluster.enrol_rows([f"{id},{feeder},0,enrol" for feeder, id in enumerate(NEW)] + ["0,,,revoke"])
    fleet.switch_on(NEW)
    fleet.switch_off([0])
    time.sleep(15)
    return verdict(are_acked(fleet, 20), f"some devices get no ack after the enrolment; {remarks(cluster)}")
