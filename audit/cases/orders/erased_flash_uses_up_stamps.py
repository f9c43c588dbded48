"""One device's saved stop reads as all ones, like erased flash.

A control room repeats `arm` 6,000 times, which is five days of arming 12 regions each quarter of an hour. After a stop
and a resume, the 19 sound devices must obey.
"""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from harness import soon, wait_for, within
from harness.api import call, now_ms

from ..case import Stage, Wrong, long_case, need, verdict
from ..steering import batteries


@long_case
def erased_flash_uses_up_stamps(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([20], appliances=batteries(19))
    fleet.flash[19] = json.loads(cluster.cli("device-keys", "19")) | {
        "stop": f"{0 if stage.control else 2**64 - 1} 0 0"
    }
    fleet.switch_on([19])
    time.sleep(8)
    given = {"Given-At": str(now_ms(cluster))}

    def arm() -> bool:
        return call(cluster, "/v1/regions/0/arm", b"", headers=given)[0] == 200

    with ThreadPoolExecutor(32) as pool:
        taken = sum(pool.map(soon, [arm] * 6000))
    need(taken > 5900, f"only {taken} orders were taken")

    def obeying() -> int:
        return sum(fleet.devices[id].order is not None for id in range(19))

    wait_for("commands", lambda: obeying() == 19)
    cluster.order("emergency-stop")
    wait_for("the stop", lambda: all(fleet.devices[id].stopped for id in range(19)))
    fleet.switch_off([19])
    for _ in range(3):
        cluster.order("resume")
        cluster.order("arm", "all")
        if within(8, lambda: obeying() == 19):
            break
    return verdict(
        obeying() == 19,
        f"after a stop and `resume`, {obeying()} of 19 sound devices obey; "
        f"the stop's stamp is {fleet.devices[0].stopped:#x}",
    )
