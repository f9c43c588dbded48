"""The cluster file says `deadband_mhz = 0` and `full_mhz = 1`, meant as Hz.

`droop` refuses that without --force. `init` must refuse it too, or else the fleet must stay calm at 49.99 Hz.
"""

import statistics
import subprocess
import time

from harness import Deployment, Trace
from harness.tools import attempt

from ..case import Stage, Wrong, case, need, verdict


@case
def cluster_file_droop_in_hz(stage: Stage) -> Wrong | None:
    droop = f"[droop]\ndeadband_mhz = 0\nfull_mhz = {1000 if stage.control else 1}\n"
    try:
        cluster = Deployment.init(stage.binary, stage.folder, [20], tables=droop)
    except subprocess.CalledProcessError as error:
        need(not stage.control and "--force" in error.stderr, error.stderr)
        return verdict(True, f"`init` refuses it: {error.stderr}")
    fleet = stage.start(cluster, 20)
    for appliance in fleet.appliances.values():
        appliance.true_mhz = 49_990
    time.sleep(3)
    given_w = statistics.median(Trace(fleet.given_w, 5).values)
    code, _ = attempt(cluster, "droop", 0, "--deadband-mhz", 0, "--full-mhz", 1)
    return verdict(
        given_w < 6_000,
        f"`init` exited 0; at 49.99 Hz the fleet gives {given_w:.0f} of 60,000 W; `droop --full-mhz 1` exits {code}",
    )
