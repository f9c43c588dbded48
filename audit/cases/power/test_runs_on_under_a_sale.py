"""A prequalification test must not move power while the region has sold a product.

A sine test runs, and then 20 kW of FCR-N are sold from now. Refusing the sale or ending the test are both right.
In the control the sale comes first.
"""

import time

from harness import Trace
from harness.api import call

from ..case import Stage, Wrong, need, timed_case, verdict
from ..market import region, sell, trading


@timed_case
def test_runs_on_under_a_sale(stage: Stage) -> Wrong | None:
    cluster, fleet = trading(stage)
    if stage.control:
        sell(cluster, "fcr_n", 0.02)
    status = call(cluster, "/v1/regions/0/test", {"product": "fcr_n", "mw": 0.06, "period_s": 10, "hold_s": 300})[0]
    need(stage.control or status == 200, "the test was refused")
    sale = sell(cluster, "fcr_n", 0.02, must=False)
    if sale.code:
        return verdict(True, f"the sale was refused: {sale.said}")
    fleet.set_hz(49.9)
    time.sleep(2)
    given = Trace(fleet.given_w, 12).values
    return verdict(
        min(given) > 17_000 and max(given) < 23_000,
        f"at 49.9 Hz the sold FCR-N asks +20 kW; the devices gave {min(given) / 1e3:.0f} to {max(given) / 1e3:.0f} kW; "
        f"missed is {region(cluster)['schedule']['missed']}",
    )
