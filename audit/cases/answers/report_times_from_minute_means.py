"""A report of three hours has an event of a few seconds, which the devices answered late."""

import csv
import time
from collections import deque

from harness import Appliance, wait_for

from ..case import NoVerdict, Stage, Wrong, timed_case

LATE_S = 4


class Late(Appliance):
    """It gives each order in full, after a dead time."""

    def __init__(self) -> None:
        super().__init__()
        self.pending: deque[tuple[float, int]] = deque()

    def follow(self, order: int) -> None:
        self.pending.append((time.monotonic() + LATE_S, order))
        while self.pending[0][0] <= time.monotonic():
            self.true_w = self.wanted_w(self.pending.popleft()[1])


@timed_case
def report_times_from_minute_means(stage: Stage) -> Wrong | None:
    """A response time must be about 4 s, or be left out. The control's report is of three minutes."""
    cluster, _ = stage.started([20], appliances=[Late() for _ in range(20)])

    def now_s() -> float:
        return float(cluster.get("/v1/nodes")["time"]) / 1000

    minute_s = (now_s() // 60 + 2) * 60
    wait_for("a whole calm minute", lambda: now_s() > minute_s + 5, 150)
    cluster.order("setpoint", "0", "--activation", "0.5", "--for-s", "15")
    wait_for("a calm minute after it", lambda: now_s() > minute_s + 122, 150)
    file = stage.folder / "report.csv"
    cluster.order("report", "--from", "-3m" if stage.control else "-3h", "--out", str(file))
    rows = [it for it in csv.DictReader(file.read_text().splitlines()) if it["class"] == "all" and it["event"] != "0"]
    if not rows:
        raise NoVerdict("the report has no event")
    row = max(rows, key=lambda it: float(it["asked_mw"]))
    times = [row["response_50_s"], row["response_90_s"]]
    if any(it and abs(float(it) - LATE_S) > 1 for it in times):
        return Wrong(f"devices that are {LATE_S} s late get the times {times}; incomplete: {row['event_incomplete']}")
    return None
