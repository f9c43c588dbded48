"""Steps that the cases on limits and dispatches share."""

import statistics
import time
from collections.abc import Callable
from signal import SIGKILL

from device import Address
from harness import Appliance, Deployment, Fleet, Trace, soon

from .case import Wrong, verdict

LIMIT_W = 20_000


def limit(cluster: Deployment, fleet: Fleet) -> None:
    """For feeder 0."""
    cluster.order("feeder-limit", "0", "--watts", str(LIMIT_W), "--force")
    fleet.collect(25)


def dispatch(cluster: Deployment, watts: int) -> None:
    cluster.order("dispatch", "0", f"--mw={watts / 1e6:.6f}", "--for-s", "600")


def mean_given_w(fleet: Fleet) -> int:
    """Over the next second."""
    return round(statistics.mean(Trace(fleet.given_w, 1).values))


def mean_once(fleet: Fleet, is_right: Callable[[int], bool]) -> int:
    """The first second's mean that is right, or else the last. Like `soon`, it is only for a fault that lasts."""
    means_w: list[int] = []

    def look() -> bool:
        means_w.append(mean_given_w(fleet))
        return is_right(means_w[-1])

    soon(look)
    return means_w[-1]


def half_cut_off(
    cluster: Deployment, fleet: Fleet, unacked: range, ticketless: range, wait_s: int, spare: bool
) -> None:
    """The `ticketless` start, and lose their relays unless `spare`. After the wait, the others lose the gateways."""
    fleet.switch_on(ticketless)  # They get short tickets.
    fleet.collect(15)
    unreached: dict[int, set[int]] = {}
    fleet.delay_s = lambda device, port: None if port in unreached.get(device, ()) else 0
    if not spare:
        unreached |= dict.fromkeys(ticketless, set(map(cluster.port, cluster.named("relay"))))
        fleet.deaf = set(ticketless)
    time.sleep(wait_s)
    unreached |= dict.fromkeys(unacked, cluster.gateway_ports())


def overshoot_without_aggregators(cluster: Deployment, fleet: Fleet, seconds: int) -> Wrong | None:
    """Of a dispatch of 100 kW, once all aggregators have died."""
    cluster.end_nodes(SIGKILL, *cluster.named("aggregator"))
    trace = Trace(fleet.given_w, seconds)
    over_s = trace.seconds_with(lambda watts: watts > 115_000)
    return verdict(
        over_s < 3,
        f"100 kW ordered, up to {max(trace.values) / 1000:.0f} kW given, over 115 kW for {over_s:.1f} of {seconds} s",
    )


def node_at(cluster: Deployment, address: Address) -> str:
    return next(name for name, it in cluster.nodes.items() if it.get("public") == f"{address[0]}:{address[1]}")


def owner(cluster: Deployment, fleet: Fleet, device: int) -> str:
    """The gateway to which the device sends its readings."""
    return node_at(cluster, fleet.devices[device].gateways[0])


def batteries(count: int, baseline_w: int = 0) -> list[Appliance]:
    return [Appliance(baseline_w) for _ in range(count)]


RATED_PARK = "largest_device_w = { 0 = 300_000 }\n"
"""For the cluster file of a fleet with a solar park of 300 kW on feeder 0."""


class Overstating(Appliance):
    """A battery of 2 kW whose firmware may state its headroom in mW."""

    def __init__(self, baseline_w: int = 0, *, in_watts: bool) -> None:
        super().__init__(baseline_w, 2_000, 2_000)
        self.claim = 2_000 if in_watts else 2_000_000

    def headroom_w(self) -> tuple[int, int, int]:
        return self.baseline_w, self.claim, self.claim
