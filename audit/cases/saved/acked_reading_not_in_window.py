"""A device's backlog is acked while one aggregator has just been cut off from the gateways.

Asked after the ack, that aggregator must count the reading, mark the window stale, or refuse.
Control: no cut, and half a second passes between the ack and the question.
"""

import time

from harness import Deployment, Fleet
from harness.api import call
from harness.network import cut

from ..case import Stage, Wrong, case, verdict


def lacking(cluster: Deployment, fleet: Fleet, seconds: float, wait_s: float) -> tuple[list[float], int]:
    """Feeder 1 has device 20 alone. Returns how long after its ack each short, unmarked window was asked for."""
    acked: dict[int, float] = {}
    known, wrong, end = len(fleet.saved[20]), {}, time.monotonic() + seconds
    while time.monotonic() < end:
        for ms in fleet.saved[20][known:]:
            acked.setdefault(ms // 200 * 200, time.monotonic())
        asked = time.monotonic()
        status, page, _ = call(cluster, "/v1/feeders/windows?ids=1&from=-15s")
        for it in page["windows"] if status == 200 else []:
            age = asked - acked.get(it["window_start"], end + 9)
            if age >= wait_s and not it["stale"] and not it["revision"]:
                wrong[it["window_start"]] = age
        time.sleep(0.005)
    return list(wrong.values()), len(acked)


@case
def acked_reading_not_in_window(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.settled([20, 1])
    calm, of = lacking(cluster, fleet, 10, 0.5 * stage.control)
    if not stage.control:
        cut(cluster, ["aggregator:0"], cluster.named("gateway"))
    apart, _ = lacking(cluster, fleet, 3, 0.5 * stage.control)

    def say(ages: list[float]) -> str:
        return f"up to {1000 * max(ages, default=0):.0f} ms after the ack"

    return verdict(
        not calm + apart,
        f"unmarked windows lack an acked reading: {len(calm)} of {of} without a fault, {say(calm)}; "
        f"{len(apart)} in a cut, {say(apart)}",
    )
