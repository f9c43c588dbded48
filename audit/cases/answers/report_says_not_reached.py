"""The report must not say "not reached" of a level that was delivered.

The frequency falls over 20 s, and the batteries give 5% more than they say. In the control they give 1% less.
"""

import re
import time

from harness import Appliance

from ..case import Stage, Wrong, need, timed_case, verdict
from ..market import now_s, order, trading


class Strong(Appliance):
    def __init__(self, strength: float) -> None:
        super().__init__()
        self.strength = strength

    def wanted_w(self, order: int) -> float:
        return super().wanted_w(order) * self.strength


@timed_case
def report_says_not_reached(stage: Stage) -> Wrong | None:
    cluster, fleet = trading(stage, appliances=[Strong(0.99 if stage.control else 1.05) for _ in range(40)])
    time.sleep(2)
    began = now_s(cluster)
    time.sleep(2)
    for step in range(200):
        fleet.set_hz(49.98 - 0.15 * step / 200)
        time.sleep(0.1)
    time.sleep(4)
    fleet.set_hz(50)
    time.sleep(4)
    order(cluster, "report", "--from", int(1000 * began), "--out", page := stage.folder / "event.html")
    rows = [re.sub("<[^>]*>", "|", it) for it in re.findall(r"<tbody><tr>(.*?)<tr>", page.read_text())]
    need(rows, "the report has no event")
    return verdict(not any("not reached" in it for it in rows), f"the events of all devices: {rows}")
