"""A dispatch must stay under 140% after a solar park's output has risen past its feeder's rating.

The sun takes a park from 95 to 105 kW, beside 20 batteries. Then a dispatch of -50 kW is given. In the control the
feeder is rated.
"""

import time

from harness import Trace

from ..case import Stage, Wrong, timed_case, verdict
from ..dispatch import dispatch
from .appliances import inverter, running


@timed_case
def outgrown_park_doubles_dispatch(stage: Stage) -> Wrong | None:
    park = inverter(95_000)
    cluster, fleet = running(stage, [1, 20], [park])
    if stage.control:
        cluster.order("largest-device", "0", "--watts", "200000")
    with fleet.lock:
        park.baseline_w, park.down_w = -105_000, 105_000
    time.sleep(4)
    dispatch(cluster, -50_000)
    shown = []

    def given_w() -> float:
        if (watts := fleet.given_w()) < -70_000:
            shown.append(cluster.get("/v1/regions/0"))
        return watts

    given = Trace(given_w, 60)
    over_s = given.seconds_with(lambda watts: watts < -70_000)
    evidence = f"a dispatch of -50 kW got {min(given.values) / 1000:.0f} kW, and over 140% for {over_s:.1f} s"
    if shown:
        middle, marked = (
            shown[len(shown) // 2],
            sum(it["dispatch_missed"] or it["dispatch_unconfirmed"] for it in shown),
        )
        evidence += (
            f"; meanwhile the API said delivered {middle['delivered_w']} W, "
            f"and missed or unconfirmed in {marked} of {len(shown)} answers"
        )
        evidence += f"; oversized: {middle['oversized']}"
    return verdict(over_s < 0.5, evidence)
