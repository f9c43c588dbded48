"""Dispatches and feeder limits amid faults. `checks/power.py` judges them by what the devices truly draw."""

import contextlib
import threading
import time
from collections.abc import Iterator

from ..appliance import HEADROOM_W
from ..network import AGGREGATORS
from ..operating import Operator
from ..world import CALM, NEVER, OFF, OFFLINE, ON, REGIONS, SECOND, UNHEARD, now


@contextlib.contextmanager
def standing(o: Operator, table: str, subject: int, watts: int, give: str, lift: str) -> Iterator[None]:
    row = [subject, watts, now(), NEVER, NEVER, NEVER]  # It was asked for and succeeded, and so did its lifting.
    o.record[table].append(row)
    o.insist(give)
    row[3] = now()
    yield
    row[4] = now()
    o.insist(lift)
    row[5] = now()


def dispatched(o: Operator, region: int, share: float) -> contextlib.AbstractContextManager[None]:
    """That share of the region's headroom."""
    watts = round(share * sum(o.c.sizes[region::REGIONS]) * HEADROOM_W)
    give = f"dispatch {region} --mw={watts / 1e6} --for-s 900"
    return standing(o, "dispatches", region, watts, give, f"clear-dispatch {region}")


def limited(o: Operator, feeder: int, w_per_device: int) -> contextlib.AbstractContextManager[None]:
    watts, order = w_per_device * o.c.sizes[feeder], f"feeder-limit {feeder}"
    return standing(o, "limits", feeder, watts, f"{order} --watts {watts} --force", f"{order} --default")


def on_feeders(o: Operator, *feeders: int) -> list[int]:
    return [n for n, (device, kind) in enumerate(o.units) if kind == "own" and o.feeder[device] in feeders]


def upset(o: Operator, seconds: int) -> None:
    """The fleet has changed unannounced, and control may take that long to find out."""
    o.record["upsets"].append((now(), now() + seconds * SECOND))
    time.sleep(seconds)


def fail_in_turn(o: Operator, region: int) -> None:
    """The region's holder dies and comes home, a gateway dies, and each aggregator is paused."""
    o.during(3, o.kill(o.leases()[region][2]))
    time.sleep(7)
    o.during(3, o.kill(o.pair(region + 12)[1]))
    o.settle()
    for node in AGGREGATORS:
        o.during(3, o.pause(node))
        time.sleep(1)


def dispatch_through_faults(o: Operator) -> None:
    """Dispatch up in one region and down in another, through a takeover, other failovers, and a stop"""
    with dispatched(o, 0, 0.2), dispatched(o, 1, -0.2):
        time.sleep(1)
        o.during(2, o.kill(o.leases()[1][2]))  # While it converges.
        time.sleep(8)
        fail_in_turn(o, 0)
        for _ in range(3):
            with o.order("stop"):
                time.sleep(2)
            time.sleep(5)
        time.sleep(3)


def dispatch_to_changing_fleet(o: Operator, how: str) -> None:
    """Dispatch, and then hear nothing more of a region's two large feeders"""
    which = on_feeders(o, 14, 18) if how == "unheard" else on_feeders(o, 12, 16)
    with dispatched(o, CALM if how == "unheard" else 0, 0.2 if how == "unheard" else 0.05):
        time.sleep(12)
        if how == "unheard":
            o.switch(UNHEARD, *which)
            time.sleep(25)
            o.switch(ON, *which)
            time.sleep(8)
        else:
            o.switch(OFF, *which)
            upset(o, 20)
            time.sleep(10)
    o.switch(ON, *which)
    time.sleep(5)


def dispatch_against_limits(o: Operator) -> None:
    """Dispatch more than the limits that follow it leave"""
    with dispatched(o, 1, -0.5):
        time.sleep(6)
        with limited(o, 13, 3000), limited(o, 17, 3000):
            time.sleep(26)


def limits_through_faults(o: Operator) -> None:
    """Limit a feeder that is overloaded, one that steps overload, and one of slow chargers, through failovers"""
    with limited(o, 12, 1400), limited(o, 13, 2500), limited(o, 14, 1400):
        time.sleep(22)
        fail_in_turn(o, 0)
        time.sleep(5)


def limits_through_blips(o: Operator) -> None:
    """Limit two overloaded feeders, and take away the links of half of their devices for less than their hold"""
    which = on_feeders(o, 12, 14)[::2]
    with limited(o, 12, 1400), limited(o, 14, 1400):
        time.sleep(16)
        for _ in range(8):
            o.switch(OFFLINE, *which)
            time.sleep(0.6)
            o.switch(ON, *which)
            time.sleep(1.4)
        time.sleep(15)


def blip_in_handover(o: Operator, feeder: int) -> None:
    which, owner = on_feeders(o, feeder)[::2], o.pair(feeder)[1]
    o.c.trouble("drained", [owner])
    (drain := threading.Thread(target=o.insist, args=(f"node drain {owner}",))).start()
    o.c.wait("the feeder has moved", lambda: o.pair(feeder)[1] != owner)
    time.sleep(o.rng.uniform(0.6, 1.1))
    o.switch(OFFLINE, *which)
    time.sleep(0.6)
    o.switch(ON, *which)
    time.sleep(2)
    drain.join()
    o.insist(f"node add {owner}")
    o.c.mended("drained", [owner])


def limits_through_handovers(o: Operator) -> None:
    """Limit an overloaded feeder, drain its owner, and soon take away the links of half of its devices for 0.6 s"""
    with limited(o, 12, 1400):
        time.sleep(5)
        for _ in range(10):
            blip_in_handover(o, 12)
            o.settle()


def limits_with_newcomers(o: Operator) -> None:
    """Limit a feeder with two thirds of its devices off, push it against that limit, and switch them on and off"""
    everyone = on_feeders(o, 13)
    late = [unit for n, unit in enumerate(everyone) if n % 3]
    o.switch(OFF, *late)
    with limited(o, 13, 2200), dispatched(o, 1, -0.05):
        for state, seconds in (OFF, 20), (ON, 12), (OFF, 3), (ON, 12):
            o.switch(state, *late)
            upset(o, seconds)


def limits_through_blackouts(o: Operator) -> None:
    """Limit a feeder that steps overload, and cut the power: of all, and with the gateways or relays back 5 s late"""
    with limited(o, 13, 2500):
        time.sleep(5)
        for role in ("", "gateway", "relay:0", "aggregator"):
            late = o.c.nodes(role) if role else []
            with o.blackout(*late, seconds=3, devices=not role):
                threading.Timer(8, o.c.start, late).start()
            upset(o, 6)
            o.settle()


def limit_for_stuck_meters(o: Operator) -> None:
    """Limit an overloaded feeder whose meters show 50 Hz, so that its devices overrule the response"""
    o.shared.stuck[9] = True
    with limited(o, 9, 1400):
        time.sleep(26)
    o.shared.stuck[9] = False
