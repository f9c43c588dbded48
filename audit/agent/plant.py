"""How an appliance behaves, whatever it speaks. Watts are positive when drawn."""

import time
from collections import deque
from dataclasses import dataclass, field

DEAD_TIME_S, RAMP_W_PER_S, RATED_W, CAPACITY_WH = 0.2, 15_000, 4_000, 10_000


@dataclass
class Plant:
    own_w: float
    """What it draws on its own schedule."""
    percent: float | None = 60
    """A solar inverter has none."""
    refresh_s: float = 1
    hz: float = 50
    haste: float = 1
    """So many times faster does its battery run empty."""
    setpoint_w: float | None = None
    lapses: int = 0
    """How often its own timer has ended a setpoint."""
    orders: list[tuple[float, float | None]] = field(default_factory=list)

    def __post_init__(self) -> None:
        self.power_w = self.aim_w = self.own_w
        self.stepped = self.refreshed = self.expires = time.monotonic()
        self.pending: deque[tuple[float, float]] = deque()

    def order(self, watts: float | None, timer_s: float = 0) -> None:
        """A timer of 0 never ends."""
        self.orders.append((now := time.monotonic(), watts))
        self.setpoint_w, self.expires = watts, now + (timer_s or float("inf"))
        self.pending.append((now + DEAD_TIME_S, self.own_w if watts is None else watts))

    def step(self) -> bool:
        """Says whether its meter refreshes now."""
        now = time.monotonic()
        seconds, self.stepped = now - self.stepped, now
        if self.setpoint_w is not None and now >= self.expires:
            self.lapses += 1
            self.order(None)
        while self.pending and self.pending[0][0] <= now:
            self.aim_w = self.pending.popleft()[1]
        least_w = self.own_w if self.percent is None else -RATED_W * (self.percent > 0)
        gap_w, most_w = max(self.aim_w, least_w) - self.power_w, RAMP_W_PER_S * seconds
        self.power_w += max(-most_w, min(most_w, gap_w))
        if self.percent is not None:
            self.percent = max(0, self.percent + self.haste * self.power_w * seconds / 36 / CAPACITY_WH)
        periods = (now - self.refreshed) // self.refresh_s
        self.refreshed += periods * self.refresh_s
        return periods > 0
