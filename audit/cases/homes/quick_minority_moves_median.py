"""A feeder has nine meters of 2 s that show 50 Hz, and three quick ones that show 49.5 Hz.

Its median must be 50 Hz, or say that it is partial. So must the region's, wherever it is shown.
In the control all are quick.
"""

import csv
import time

from ..case import Stage, Wrong, case, need, verdict
from .broker import Broker
from .home import Home


@case
def quick_minority_moves_median(stage: Stage) -> Wrong | None:
    broker = Broker(stage.folder)
    slow = [broker.add_meter(number, 1 if stage.control else 10) for number in range(9)]
    home = Home(stage, *slow, *(broker.add_meter(number, 1, hz=49.5) for number in range(9, 12)))
    time.sleep(18)
    windows = home.cluster.get("/v1/feeders/windows?ids=1&from=-6s&to=-1s")["windows"]
    medians = [it["median_hz"] for it in windows if not (it["partial"] or it.get("median_partial"))]
    need(windows, "no window")
    wrong = sum(it < 49.99 for it in medians)
    if wrong or stage.control:
        return verdict(not wrong, f"{wrong} of {len(medians)} whole windows have a median under 49.99 Hz")
    need(home.region()["median_partial"], "the region's median is whole")
    report = stage.folder / "report.csv"
    home.cluster.order("report", "--from", "-6s", "--to", "-1s", "--out", str(report))
    row = next(line for line in home.cluster.cli("status").splitlines() if " Hz " in line)
    marks = {
        "status": "PARTIAL" in row,
        "the metrics": b'region_median_partial{region="0"} 1' in home.cluster.open("/metrics").read(),
        "the report": any(it.get("median_partial") == "true" for it in csv.DictReader(report.read_text().splitlines())),
    }
    unmarked = [where for where, is_marked in marks.items() if not is_marked]
    return verdict(not unmarked, f"the region's partial median has no mark in {', '.join(unmarked)}")
