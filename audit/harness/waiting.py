"""Waiting for a condition, and watching a value."""

import itertools
import subprocess
import time
from collections.abc import Callable
from typing import ClassVar, TypeVar

T = TypeVar("T")

RECOVERY_S = 15
"""After a stall of the machine, control is back within a second or two, and an agent's offer within about ten."""


def wait_for(what: str, probe: Callable[[], T | None], deadline_s: float = 90) -> T:
    """Polls until the probe gives something true. A failed request or command counts as not yet.

    The last poll is at the deadline, or after it if the machine has stalled.
    """
    end, cause = time.monotonic() + deadline_s, None
    while True:
        left_s = end - time.monotonic()
        try:
            if found := probe():
                return found
        except (OSError, subprocess.CalledProcessError) as error:
            cause = error
        if left_s <= 0:
            raise TimeoutError(f"waited {deadline_s} s for {what}") from cause
        time.sleep(min(0.1, left_s))


def within(seconds: float, probe: Callable[[], object]) -> bool:
    """Whether the probe gives something true in that time."""
    try:
        return bool(wait_for("it", probe, seconds))
    except TimeoutError:
        return False


def soon(probe: Callable[[], object]) -> bool:
    """In place of a single look, which may fall just after a stall. Only for a fault that doesn't end by itself."""
    return within(RECOVERY_S, probe)


class Trace:
    """A value, sampled every 20 ms for so many seconds."""

    has_measured: ClassVar[bool] = False
    """This process has asked how long something lasted, which no test that gates CI may."""

    def __init__(self, probe: Callable[[], float], seconds: float) -> None:
        self.times: list[float] = []
        self.values: list[float] = []
        began = time.monotonic()
        while (at := time.monotonic() - began) < seconds:
            self.times.append(at)
            self.values.append(probe())
            time.sleep(0.02)

    def seconds_with(self, test: Callable[[float], bool]) -> float:
        Trace.has_measured = True
        spans = zip(itertools.pairwise(self.times), self.values, strict=False)
        return sum(later - at for (at, later), value in spans if test(value))
