"""Both relays die, and one restarts. The direct devices must get commands again before they have greeted it.

Their hellos are withheld, so that no race decides. In the control they greet.
"""

import time
from signal import SIGKILL

from harness import wait_for, within

from ..case import Stage, Wrong, case, verdict


@case
def restarted_relay_forgets_direct_devices(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([40])
    time.sleep(3)
    for device in [] if stage.control else fleet.devices.values():
        device.greet = lambda *_: None  # type: ignore[method-assign]
    cluster.end_nodes(SIGKILL, *cluster.named("relay"))
    wait_for("the orders' end", lambda: not fleet.commanded())
    cluster.start_nodes("relay:0")
    is_back = within(8, lambda: fleet.commanded() == 40)
    return verdict(is_back, f"{fleet.commanded()} of 40 devices get commands from the restarted relay")
