"""A limit under a tenth of an offline feeder's last load needs `--force`.

20 devices that draw 60 kW have reached no gateway for 15 s. In the control they are heard.
"""

import time

from harness import Appliance
from harness.tools import attempt

from ..case import Stage, Wrong, case, verdict
from ..market import trading


@case
def silent_feeder_waives_force(stage: Stage) -> Wrong | None:
    cluster, fleet = trading(stage, [20, 20], appliances=[Appliance(3000) for _ in range(20)])
    ports = cluster.gateway_ports()
    fleet.delay_s = lambda device, port: None if device < 20 and port in ports and not stage.control else 0
    time.sleep(15)
    code, said = attempt(cluster, "feeder-limit", 0, "--watts", 1000)
    return verdict(code == 2 and "--force" in said, f"a limit of 1 kW on a feeder of 60 kW exits {code}: {said}")
