"""An appliance that has stopped measuring must count as a silent device, whose feeder is relieved or marked.

Three cars of 11 kW and three solar inverters of 4 kW, which speak MQTT, share a feeder of 25 kW. The inverters go off,
and publish no more. In the control they publish 0 W.
"""

import time
from functools import partial

from harness import Trace

from ..case import Stage, Wrong, timed_case, verdict
from .broker import Broker
from .charger import OFFER_W, Charger
from .plant import Plant
from .site import Site

LIMIT_W = 25_000


@timed_case
def silent_appliance_hides_overload(stage: Stage) -> Wrong | None:
    broker, roofs = Broker(stage.folder), [Plant(-4000, -4000, 0) for _ in range(3)]

    def send(number: int, _count: int) -> None:
        if roofs[number].least_w or stage.control:
            broker.publish(f"roof{number}/state", {"w": roofs[number].power_w, "hz": 50})

    links = [broker.add(f"roof{number}", "solar", it, partial(send, number)) for number, it in enumerate(roofs)]
    site = Site(stage, [Charger(f"box{number}") for number in range(3)], 3 * OFFER_W, links)
    site.limit_feeder(LIMIT_W)
    time.sleep(5)
    for roof in roofs:
        roof.least_w = 0
    time.sleep(25)
    hidden_s = Trace(lambda: site.drawn_w() > LIMIT_W and not site.region()["marked_loads"], 20).seconds_with(bool)
    return verdict(hidden_s < 2, f"25 to 45 s later, the feeder is over its limit without a mark for {hidden_s:.0f} s")
