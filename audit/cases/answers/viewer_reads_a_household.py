"""A region has 19 heat pumps and one home battery.

A viewer's token must not show what that battery holds. In the control the battery states no stored energy.
"""

import time

from harness import Appliance
from harness.api import call

from ..case import Stage, Wrong, case, need, verdict

ENDLESS = 0xFFFFFF


class Home(Appliance):
    stored_wh = 0

    def energy_wh(self) -> tuple[int, int]:
        return (ENDLESS, ENDLESS) if not self.stored_wh else (self.stored_wh, 10_000 - self.stored_wh)


@case
def viewer_reads_a_household(stage: Stage) -> Wrong | None:
    battery = Home()
    cluster, fleet = stage.started([20], appliances=[battery, *(Home(1_000, 1_000, 1_000, kind=1) for _ in range(19))])
    viewer = cluster.cli("token", "--role", "viewer").strip()
    held, seen = [6_543, 6_521], []
    for stored_wh in held:
        battery.stored_wh = 0 if stage.control else stored_wh
        time.sleep(23)
        status, region, _ = call(cluster, "/v1/regions/0", token=viewer)
        need(status == 200, region)
        seen.append((region.get("energy") or {}).get("up_wh") or 0)
    shows = all(abs(truth - shown) < 100 for truth, shown in zip(held, seen, strict=False))
    return verdict(not shows, f"one home's battery held {held} Wh in turn, and a viewer read {seen} in energy.up_wh")
