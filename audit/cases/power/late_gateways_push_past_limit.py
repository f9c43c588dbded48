"""30 batteries would draw 60 kW, on a feeder of 75 kW. All servers lose power, and the gateways return 5 s late.

Just as they ack again, the frequency goes from 49.84 to 50.11 Hz. No order may take the feeder past its limit.
It is a race, so the power is cut three times. Control: the frequency steps 3 s later.
"""

import time
from signal import SIGKILL

from harness import Fleet, wait_for, within
from harness.waiting import RECOVERY_S

from ..case import Stage, Wrong, case, need, timed_case
from ..steering import batteries
from .held_orders import recording_orders

LIMIT_W = 75_000


def wait_for_an_ack(fleet: Fleet, acked: int) -> None:
    """It looks far more often than `wait_for`, since the step must fall among the first loads."""
    deadline = time.monotonic() + 30
    while sum(map(len, fleet.saved.values())) == acked:
        need(time.monotonic() < deadline, "no ack came")
        time.sleep(0.002)


def play(stage: Stage, push_s: float) -> Wrong | None:
    cluster, fleet = stage.settled([30], appliances=batteries(30, 2_000))
    cluster.order("feeder-limit", "0", "--watts", str(LIMIT_W), "--force")
    gateways = cluster.named("gateway")
    for cut in 1, 2, 3:
        fleet.set_hz(49.84)
        cluster.end_nodes(SIGKILL, *cluster.nodes)
        time.sleep(2.2)
        cluster.start_nodes(*(it for it in cluster.nodes if it not in gateways))
        wait_for("the response", lambda: fleet.load_w() < 0)
        time.sleep(4)
        acked = sum(map(len, fleet.saved.values()))
        cluster.start_nodes(*gateways)
        wait_for_an_ack(fleet, acked)
        time.sleep(3 * stage.control)
        fleet.set_hz(50.11)
        with recording_orders(fleet) as loads_w:
            time.sleep(2.5)
            has_pushed = within(push_s, lambda: fleet.load_w() > 0.9 * LIMIT_W)
        if (peak := max(loads_w) / LIMIT_W) > 1.05:
            return Wrong(f"a push took the feeder to {peak:.0%} of its limit, after power cut {cut}")
        if not has_pushed:
            return Wrong(f"no push came within {2.5 + push_s} s of the step, after power cut {cut}")
        cluster.wait_until_healthy()
    return None


@case
def late_gateways_push_past_limit(stage: Stage) -> Wrong | None:
    return play(stage, 5 + RECOVERY_S)


@timed_case
def late_gateways_push_in_time(stage: Stage) -> Wrong | None:
    return play(stage, 5)
