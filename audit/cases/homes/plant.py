"""An appliance, whatever it is reached by. Watts are positive when drawn."""

import threading
import time
from collections.abc import Callable


def background(work: Callable[..., object], *arguments: object) -> None:
    threading.Thread(target=work, args=arguments, daemon=True).start()


class Plant:
    """It draws its setpoint, or else `own_w`, within what it can. Its timer ends a setpoint."""

    def __init__(self, own_w: int, least_w: int, most_w: int, percent: int | None = None, refresh_s: float = 1) -> None:
        self.own_w, self.least_w, self.most_w, self.percent = own_w, least_w, most_w, percent
        self.refresh_s, self.expires, self.hz = refresh_s, 0.0, 50
        self.setpoint_w: float | None = None
        self.orders: list[tuple[float, float | None]] = []

    def order(self, watts: float | None, timer_s: float = 0) -> None:
        self.orders.append((time.monotonic(), watts))
        self.setpoint_w, self.expires = watts, time.monotonic() + (timer_s or 1e9)

    @property
    def held_w(self) -> float | None:
        return self.setpoint_w if time.monotonic() < self.expires else None

    @property
    def power_w(self) -> int:
        return round(min(max(self.own_w if (held := self.held_w) is None else held, self.least_w), self.most_w))

    def on_refresh(self, work: Callable[[int], None]) -> None:
        def run() -> None:
            began = time.monotonic()
            for count in range(1, 10**9):
                time.sleep(max(0, began + count * self.refresh_s - time.monotonic()))
                work(count)

        background(run)
