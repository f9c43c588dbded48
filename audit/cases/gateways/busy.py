"""What the cases on busy gateways share."""

from harness.busy import READINGS_A_SECOND, BusyCluster, Rates

from ..case import need


def slow_down(rig: BusyCluster, wanted: float) -> float:
    """Returns the gateways' load, which is within 0.06 of the `wanted` one."""
    load = rig.slow_down_to(wanted)
    need(abs(load - wanted) < 0.06 and rig.held_s() < 2, f"no calm at a load of {load:.2f}")
    return load


def watch(rig: BusyCluster, seconds: float) -> Rates:
    """The rates of the next seconds, in which the simulator must keep up."""
    rates = rig.rates(seconds)
    is_on_time = rates.sampled_per_s > 0.97 * READINGS_A_SECOND * rig.devices
    need(is_on_time, f"the simulator took only {rates.sampled_per_s:.0f} samples a second")
    return rates


def told(rig: BusyCluster, rates: Rates) -> str:
    threads = ", ".join(f"{name} {share:.0%}" for name, share in list(rates.threads.items())[:5])
    return f"{rates.acked_share:.0%} were acked, and devices then held {rig.held_s():.1f} s; the core went to {threads}"
