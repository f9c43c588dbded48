"""Only one device of a new feeder runs so far, and its home's firewall blocks one relay. `status --wait` must end.

In the control it reaches both.
"""

import time

from harness.tools import attempt

from ..case import Stage, Wrong, case, verdict
from ..steering import batteries


@case
def one_home_blocks_roll(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([20, 10], appliances=batteries(21))
    blocked = None if stage.control else (20, cluster.port("relay:0"))
    fleet.delay_s = lambda device, port: None if (device, port) == blocked else 0
    time.sleep(45)  # It has greeted twice by then.
    code, said = attempt(cluster, "status", "--wait", "30")
    return verdict(code == 0, f"`status --wait` exits {code}: {said.splitlines()[-1]}")
