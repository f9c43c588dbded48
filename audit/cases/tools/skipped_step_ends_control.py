"""The relays get step 3 of `rotate command` before any controller has step 2. In the control, those come first.

Devices must stay under control, and the old key must end once a controller has the new one.
"""

import time
from signal import SIGTERM

from harness import soon, wait_for

from ..case import Stage, Wrong, case, verdict


@case
def skipped_step_ends_control(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([4, 4])

    def restart(*names: str) -> None:
        cluster.end_nodes(SIGTERM, *names)
        cluster.start_nodes(*names)

    def following() -> int:
        return sum(order is not None for order in fleet.orders())

    def lists() -> set[bytes]:
        return {device.key_list for device in fleet.devices.values()}

    first = lists()
    for _ in range(3):
        cluster.cli("rotate", "command")
    if stage.control:
        restart(*cluster.named("controller"))
    restart(*cluster.named("relay"))
    time.sleep(25)
    soon(lambda: following() == 8)
    count, lacks = following(), cluster.status()["cannot_spare"]
    is_named = stage.control or any("the new command key" in lack for lack in lacks)
    if wrong := verdict(count == 8 and is_named, f"{count} of 8 devices follow, and `cannot_spare` is {lacks}"):
        return wrong
    restart("controller:1")
    wait_for("all to follow the new key", lambda: lists().isdisjoint(first) and following() == 8, 60)
    return None
