"""19 batteries of 3 kW have 100 Wh left each.

The 20th has 1 kWh, and states it in mWh. 30 kW of FCR-N would empty the 19 in 4 minutes, and the 20th can give only 3
kW. So the region must warn of its endurance, and recharge.
"""

import time
from datetime import UTC, datetime, timedelta

from harness import Appliance

from ..case import Stage, Wrong, case, verdict
from ..market import whole_region


class Store(Appliance):
    def __init__(self, left_wh: int) -> None:
        super().__init__()
        self.left_wh = left_wh

    def energy_wh(self) -> tuple[int, int]:
        return self.left_wh, 9_000


@case
def one_store_hides_empty_fleet(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([20], appliances=[Store(100) for _ in range(19)])
    fleet.appliances[19] = Store(1_000 if stage.control else 1_000_000)
    fleet.switch_on([19])
    time.sleep(4)
    today = datetime.now(UTC).date()
    sold = f"region,product,from,until,mw\n0,FCR-N,{today} 00:00,{today + timedelta(2)} 00:00,0.03\n"
    (stage.folder / "sold.csv").write_text(sold)
    cluster.order("schedule", "load", str(stage.folder / "sold.csv"), "--zone", "UTC")
    time.sleep(15)
    region = whole_region(cluster)
    minutes, recharge_w = region["energy"]["endurance_up_min"], region["schedule"]["recharge_w"]
    metrics = cluster.open("/metrics").read().decode().splitlines()
    [low] = [line.split()[-1] for line in metrics if line.startswith("nordlicht_region_endurance_low")]
    return verdict(
        low == "1" and recharge_w < 0,
        f"19 of 20 batteries would be empty in 4 min; endurance_up_min is {minutes:.0f}, "
        f"region_endurance_low {low} and recharge_w {recharge_w}",
    )
