"""A relay that starts behind a link that is slow in one direction must not set the devices' clocks wrong.

What relay 0 sends to the other servers, or else gets from them, takes 0.4 s, and it restarts. A device dates readings
by its clock, so the cases watch the clocks for 25 s. In the control the relay restarts before its link turns slow.
"""

import statistics
import time

from harness import Fleet

from ..case import Stage, Wrong, need, timed_case, verdict
from .misled import restart_misled

LARGEST_ERROR_MS = 60


def offsets_ms(fleet: Fleet) -> list[float]:
    """From the test's clock, which all devices share, to the cluster time of those that have it."""
    with fleet.lock:
        return [it.clock_offset / 1000 for it in fleet.devices.values() if it.clock_offset is not None]


def play(stage: Stage, sends_slowly: bool, is_dark: bool = False) -> Wrong | None:
    cluster, fleet = stage.started([10] * 4)
    true_ms, devices = statistics.median(offsets_ms(fleet)), list(fleet.devices)
    if is_dark:
        fleet.switch_off(devices)
    restart_misled(stage, cluster, "relay:0", sends_slowly)
    if is_dark:
        fleet.switch_on(devices)
    errors_ms, until = [], time.monotonic() + 25
    while time.monotonic() < until:
        time.sleep(0.1)
        errors_ms += [abs(it - true_ms) for it in offsets_ms(fleet)]
    need(errors_ms, "no device has the time")
    wrong = sum(it > LARGEST_ERROR_MS for it in errors_ms) / len(errors_ms)
    evidence = (
        f"the devices' clocks were up to {max(errors_ms):.0f} ms wrong, and too wrong for {wrong:.0%} of the time"
    )
    return verdict(not wrong, evidence, max(errors_ms))


@timed_case
def misled_relay_misdates_readings(stage: Stage) -> Wrong | None:
    return play(stage, sends_slowly=True)


@timed_case
def misled_relay_backdates_readings(stage: Stage) -> Wrong | None:
    return play(stage, sends_slowly=False)


@timed_case
def misled_relay_misdates_first_devices(stage: Stage) -> Wrong | None:
    """No device runs while the relay starts, so none can tell it the time."""
    return play(stage, sends_slowly=True, is_dark=True)
