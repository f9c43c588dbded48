"""A follower runs on through two restores. The second undoes the enrolment of device 100, and device 200 gets its seat.

The rows of device 200 must not be given to device 100. The control leaves out the first restore, which loses nothing.
"""

import time
from collections.abc import Sequence

from harness import Appliance, Deployment, Fleet, wait_for
from harness.follower import Follower, query, union
from harness.procedures import back_up, start_restored

from ..case import Stage, Wrong, case, verdict
from .common import start

DRAWS_W = {100: 1_000, 200: 9_000}


def restore(cluster: Deployment, fleet: Fleet, backup: bytes, lost: Sequence[str] = ()) -> None:
    """The devices are heard a few seconds after the servers have started."""
    cluster.stop()
    fleet.delay_s = lambda device, port: None
    for name in lost:
        cluster.wipe(name)
    time.sleep(3)
    start_restored(cluster, backup)
    time.sleep(4)
    fleet.delay_s = lambda device, port: 0
    fleet.collect(25)
    cluster.order("resume", "--force")


def install(cluster: Deployment, fleet: Fleet, device: int) -> None:
    cluster.enrol_rows([f"{device},0,0,enrol"])
    fleet.appliances[device] = Appliance(DRAWS_W[device], 0, 0)
    fleet.switch_on([device])
    fleet.collect(50)


@case
def follower_names_wrong_device(stage: Stage) -> Wrong | None:
    cluster = Deployment.init(stage.binary, stage.folder, [2], drill=True)
    fleet = start(cluster, range(2))
    follower = Follower(cluster, "readings", "--from", 0)
    follower.wait_for_rows()
    if not stage.control:
        restore(cluster, fleet, back_up(cluster))
        cluster.wait_until_healthy()

    backup = back_up(cluster)
    install(cluster, fleet, 100)
    wait_for("rows of device 100", lambda: query(f"from {union([follower])} where device = 100"))
    fleet.switch_off([100])
    restore(cluster, fleet, backup, lost=cluster.named("gateway"))
    install(cluster, fleet, 200)
    of_200 = "select device, caveats from {} where power_w > 8000"
    wait_for("device 200's readings", lambda: len(query(of_200.format(union([follower])))) >= 40)
    rows = query(of_200.format(union([follower])))
    wrong = sum(device != 200 and not caveats for device, caveats in rows)
    evidence = f"{wrong} of the {len(rows)} rows with device 200's 9 kW name device 100, without a caveat"
    return verdict(not wrong, evidence)
