"""Notes when the machine stands still, so that a time limit counts only the time in which programs ran."""

import threading
import time

STEP_S, STALL_S = 0.02, 0.2


class Stalls:
    def __init__(self) -> None:
        self.spans: list[tuple[float, float]] = []
        threading.Thread(target=self.watch, daemon=True).start()

    def watch(self) -> None:
        last = time.monotonic()
        while True:
            time.sleep(STEP_S)
            now = time.monotonic()
            if now - last > STALL_S:
                self.spans.append((last + STEP_S, now))
            last = now

    def running_s(self, start: float, end: float) -> float:
        """The seconds between two monotonic times, less the stalls."""
        return end - start - sum(max(0, min(end, until) - max(start, since)) for since, until in self.spans)

    def any_since(self, start: float) -> bool:
        time.sleep(2 * STEP_S)
        return any(until > start for _, until in self.spans)
