"""30 batteries would draw 60 kW, and relief holds their feeder at its limit of 30 kW."""

import time
from collections.abc import Iterable

from harness import Deployment, Fleet, Trace, wait_for

from ..case import Stage, Wrong, verdict
from ..steering import batteries

LIMIT_W = 30_000


def wait_for_limit(fleet: Fleet, seconds: int) -> None:
    wait_for("the limit", lambda: 0.9 * LIMIT_W < fleet.load_w() <= LIMIT_W, seconds)


def relieved(stage: Stage) -> tuple[Deployment, Fleet]:
    cluster, fleet = stage.settled([30], appliances=batteries(30, 2_000))
    cluster.order("feeder-limit", "0", "--watts", str(LIMIT_W), "--force")
    wait_for_limit(fleet, 20)
    time.sleep(21)  # Each device has then sent a routine report, and has a short ticket.
    return cluster, fleet


def take_offline(fleet: Fleet, devices: Iterable[int]) -> None:
    """They lose their links both ways, and stay on. So they return to their baselines within 2 s."""
    fleet.deaf = set(devices)
    fleet.delay_s = lambda device, port: None if device in fleet.deaf else 0


def keeps_limit(fleet: Fleet, seconds: int) -> Wrong | None:
    load = Trace(fleet.load_w, seconds)
    over_s, most = load.seconds_with(lambda watts: watts > 1.05 * LIMIT_W), max(load.values) / LIMIT_W
    return verdict(over_s < 1, f"the feeder was over its limit for {over_s:.1f} of {seconds} s, at up to {most:.0%}")
