"""8 batteries of 3 kW hold 10 kWh each, which carries 12 kW of FCR-N for over six hours.

32 nearly empty ones beside them must not make the region look empty, or recharge. In the control those 32 have no
energy, and offer none.
"""

import time

from harness import Appliance

from ..case import Stage, Wrong, case, verdict
from ..market import sell, whole_region
from ..power.one_store_hides_empty_fleet import Store
from ..steering import mean_given_w


@case
def few_full_stores_count_as_empty(stage: Stage) -> Wrong | None:
    low: list[Appliance] = [Store(0 if stage.control else 100) for _ in range(32)]
    for store in low if stage.control else ():
        store.up_w = 0
    cluster, fleet = stage.settled([40], appliances=low + [Store(10_000) for _ in range(8)])
    sell(cluster, "fcr_n", 0.012)
    time.sleep(15)
    region = whole_region(cluster)
    return verdict(
        region["energy"]["endurance_up_min"] > 300,
        f"with 80 kWh in 8 batteries, the region shows {region['energy']} and recharge_w "
        f"{region['schedule']['recharge_w']}; at 50 Hz the devices give {mean_given_w(fleet)} W",
    )
