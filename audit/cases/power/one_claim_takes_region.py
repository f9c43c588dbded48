"""A region of 39 sound batteries of 3 kW on two feeders has sold 50 kW of FCR-N. One more states its 2 kW of headroom
in mW. At 49.9 Hz the region must give about 50 kW.
"""

import statistics
import time
from datetime import UTC, datetime, timedelta

from harness import Trace

from ..case import Stage, Wrong, timed_case, verdict
from ..steering import Overstating, batteries


@timed_case
def one_claim_takes_region(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([20, 20], appliances=batteries(39))
    today = datetime.now(UTC).date()
    sold = f"region,product,from,until,mw\n0,FCR-N,{today} 00:00,{today + timedelta(2)} 00:00,0.05\n"
    (stage.folder / "sold.csv").write_text(sold)
    cluster.order("schedule", "load", str(stage.folder / "sold.csv"), "--zone", "UTC")
    fleet.appliances[39] = Overstating(in_watts=stage.control)
    fleet.switch_on([39])
    time.sleep(5)
    for appliance in fleet.appliances.values():
        appliance.true_mhz = 49_890
    time.sleep(25)
    given_w = statistics.median(Trace(fleet.given_w, 5).values)
    return verdict(
        given_w > 45_000,
        f"30 s into 49.89 Hz, the region gives {given_w / 1000:.1f} of the 50 kW sold; "
        f"the feeder of sound devices alone gives {-fleet.load_w(0) / 1000:.1f} kW",
    )
