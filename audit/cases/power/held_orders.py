"""Limits that only an order can break. The reversions of a stall cannot, so such a case may gate CI."""

import time
from collections.abc import Iterator
from contextlib import contextmanager

from harness import Fleet, wait_for


@contextmanager
def recording_orders(fleet: Fleet) -> Iterator[list[float]]:
    """What feeder 0 draws under the orders that its devices hold, whenever one applies a command."""
    loads_w: list[float] = []

    def on_applied(_device: int, _epoch: int) -> None:
        here = (it for it in fleet.devices.values() if it.feeder == 0)
        loads_w.append(sum(fleet.appliances[it.id].wanted_w(it.order or 0) for it in here))

    before, fleet.on_applied = fleet.on_applied, on_applied
    yield loads_w
    wait_for("a command", lambda: loads_w)
    fleet.on_applied = before


def ordered_loads_w(fleet: Fleet, seconds: float) -> list[float]:
    with recording_orders(fleet) as loads_w:
        time.sleep(seconds)
    return loads_w
