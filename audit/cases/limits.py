"""Control never overloads a feeder, relieves one that is overloaded, and leaves the others alone."""

import random
import statistics
import threading
import time
from signal import SIGKILL

from harness import Appliance, Deployment, Fleet, Trace, wait_for

from .case import NoVerdict, Stage, Wrong, case, timed_case

LIMIT_W = 20_000
CHARGER, SOLAR = 0, 3


def overload(fleet: Fleet, seconds: float) -> Wrong | None:
    load = Trace(fleet.load_w, seconds)
    if (peak := max(load.values) / LIMIT_W) <= 1.1:
        return None
    over_s = load.seconds_with(lambda watts: watts > 1.1 * LIMIT_W)
    return Wrong(f"control drove the feeder to {peak:.0%} of its limit, and over 110% for {over_s:.1f} s", over_s)


@case
def blackout_overloads_feeder(stage: Stage) -> Wrong | None:
    """A setpoint holds a feeder at its limit. All servers lose power, and the gateways return 5 s after the rest."""
    cluster, fleet = pushed_to_limit(stage, [20], [Appliance() for _ in range(20)])
    cluster.stop()
    time.sleep(4)
    gateways = cluster.named("gateway")
    cluster.start_nodes(*(name for name in cluster.nodes if name not in gateways))
    threading.Timer(5, cluster.start_nodes, gateways).start()
    return overload(fleet, 20)


@case
def starting_devices_overload_feeder(stage: Stage) -> Wrong | None:
    """20 of a feeder's 60 batteries run, and a dispatch holds it at its limit. The other 40 are then switched on."""
    cluster, fleet = stage.started([60], appliances=[Appliance() for _ in range(20)])
    cluster.order("feeder-limit", "0", "--watts", str(LIMIT_W), "--force")
    fleet.collect(25)
    cluster.order("dispatch", "0", "--mw", "-0.018", "--for-s", "600")
    fleet.collect(50)
    wait_for("the limit", lambda: 0.8 * LIMIT_W < fleet.load_w() <= LIMIT_W)
    fleet.switch_on(range(20, 60))
    return overload(fleet, 12)


def limited(stage: Stage, appliances: list[Appliance], sizes: list[int] | None = None) -> tuple[Deployment, Fleet]:
    """Only feeder 0 has a limit."""
    cluster, fleet = stage.started(sizes or [len(appliances)], appliances=appliances)
    cluster.order("feeder-limit", "0", "--watts", str(LIMIT_W), "--force")
    fleet.collect(25)
    return cluster, fleet


def pushed_to_limit(stage: Stage, sizes: list[int], appliances: list[Appliance]) -> tuple[Deployment, Fleet]:
    """A setpoint asks all to draw what they can."""
    cluster, fleet = limited(stage, appliances, sizes)
    cluster.order("setpoint", "all", "--activation=-1", "--for-s", "600")
    fleet.collect(25)
    wait_for("the limit", lambda: 0.8 * LIMIT_W < fleet.load_w() <= 1.02 * LIMIT_W)
    return cluster, fleet


@case
def returning_headroom_overloads_feeder(stage: Stage) -> Wrong | None:
    """Two thirds of a pushed feeder's batteries are full. All at once they can draw again."""
    full = [Appliance(down_w=0) for _ in range(20)]
    _, fleet = pushed_to_limit(stage, [30], [Appliance() for _ in range(10)] + full)
    for appliance in full:
        appliance.down_w = 3_000
    return overload(fleet, 12)


@case
def moved_devices_overload_new_feeder(stage: Stage) -> Wrong | None:
    """20 batteries that draw in full are moved to a pushed feeder, and both controllers restart."""
    cluster, fleet = pushed_to_limit(stage, [10, 20], [Appliance() for _ in range(30)])
    cluster.enrol_rows(f"{it},0,,move" for it in range(10, 30))
    cluster.end_nodes(SIGKILL, *cluster.named("controller"))
    cluster.start_nodes(*cluster.named("controller"))
    return overload(fleet, 15)


@case
def forgotten_devices_overload_feeder(stage: Stage) -> Wrong | None:
    """Both relays restart, and forget who has a ticket. Half of the devices are slow to greet them, and more start."""
    cluster, fleet = pushed_to_limit(stage, [40], [Appliance() for _ in range(20)])
    relays = cluster.named("relay")
    ports = set(map(cluster.port, relays))
    fleet.delay_s = lambda device, port: 3 if device < 10 and port in ports else 0
    cluster.end_nodes(SIGKILL, *relays)
    cluster.start_nodes(*relays)
    fleet.switch_on(range(20, 40))
    return overload(fleet, 15)


def start_between_parted_relays(stage: Stage, cluster: Deployment, fleet: Fleet) -> None:
    hosts, ports = ([find(name) for name in cluster.named("relay")] for find in (cluster.host, cluster.port))
    stage.drop(*(f"ip saddr {a} ip daddr {b}" for a, b in (hosts, hosts[::-1])))
    fleet.delay_s = lambda device, port: None if device >= 20 and port == ports[device % 2] else 0
    fleet.switch_on(range(20, 60))


@case
def parted_relays_overload_feeder(stage: Stage) -> Wrong | None:
    """The relays don't hear each other, and new devices reach only one or the other."""
    cluster, fleet = pushed_to_limit(stage, [60], [Appliance() for _ in range(20)])
    start_between_parted_relays(stage, cluster, fleet)
    return overload(fleet, 15)


@timed_case
def counted_twice_curtails_feeder(stage: Stage) -> Wrong | None:
    """A feeder is at 75% of its limit. Its relays stop hearing each other, so the controller adds their returns."""
    cluster, fleet = limited(stage, [Appliance(750) for _ in range(20)])
    hosts = [cluster.host(name) for name in cluster.named("relay")]
    stage.drop(*(f"ip saddr {a} ip daddr {b}" for a, b in (hosts, hosts[::-1])))
    least = min(Trace(fleet.load_w, 8).values) / LIMIT_W
    return Wrong(f"a feeder at 75% of its limit is curtailed to {least:.0%}", 0.75 - least) if least < 0.74 else None


@timed_case
def counted_short_curtails_feeder(stage: Stage) -> Wrong | None:
    """The relays don't hear each other, and neither has all devices. Then the demand rises to 150% of the limit."""
    homes = [Appliance(500) for _ in range(20)]
    cluster, fleet = limited(stage, homes, [60])
    start_between_parted_relays(stage, cluster, fleet)
    time.sleep(5)
    for home in homes:
        home.baseline_w = 1_500
    time.sleep(2)
    share = statistics.median(Trace(fleet.load_w, 6).values) / LIMIT_W
    return None if 0.9 < share < 1 else Wrong(f"relief holds the feeder at {share:.0%} of its limit", abs(1 - share))


@case
def returning_devices_overshoot_relief(stage: Stage) -> Wrong | None:
    """Four batteries relieve a feeder while 36 get no commands. Then those get them again."""
    _, fleet = limited(stage, [Appliance(625) for _ in range(40)])
    fleet.deaf = set(range(4, 40))
    time.sleep(3)
    wait_for("the relief", lambda: 0.9 * LIMIT_W < fleet.load_w() <= LIMIT_W)
    fleet.deaf = set()
    least = min(Trace(fleet.load_w, 5).values) / LIMIT_W
    return Wrong(f"relief took the feeder down to {least:.0%} of its limit", 1 - least) if least < 0.5 else None


@timed_case
def unheard_overload_seen_late(stage: Stage) -> Wrong | None:
    """A feeder's readings begin to be lost just as its demand rises from 50 to 150% of its limit."""
    homes = [Appliance(500) for _ in range(20)]
    cluster, fleet = limited(stage, homes)
    ports = cluster.gateway_ports()
    fleet.delay_s = lambda device, port: None if port in ports else 0
    for home in homes:
        home.baseline_w = 1_500
    over_s = Trace(fleet.load_w, 8).seconds_with(lambda watts: watts > 1.05 * LIMIT_W)
    return Wrong(f"the feeder was over its limit for {over_s:.1f} s", over_s) if over_s > 2 else None


def overload_behind_slow_readings(stage: Stage, slow: range) -> Wrong | None:
    """Readings take 450 ms, and all are acked. Votes and commands are on time. A large site's demand then rises."""
    site, limit_w = Appliance(0, 0, 0), 30_000
    cluster, fleet = stage.started([21], appliances=[site] + [Appliance() for _ in range(20)])
    cluster.order("feeder-limit", "0", "--watts", str(limit_w), "--force")
    ports = cluster.gateway_ports()
    fleet.delay_s = lambda device, port: 0.45 if device in slow and port in ports else 0
    fleet.collect(40)
    site.baseline_w = 60_000  # The 20 batteries can take 60 kW off.
    time.sleep(3)
    load = Trace(fleet.load_w, 20)
    over_s = load.seconds_with(lambda watts: watts > 1.05 * limit_w)
    evidence = (
        f"the feeder is at {load.values[-1] / limit_w:.0%} of its limit, and was over it for {over_s:.1f} of 20 s"
    )
    return Wrong(evidence, over_s) if over_s > 2 else None


@timed_case
def slow_site_ends_limit(stage: Stage) -> Wrong | None:
    return overload_behind_slow_readings(stage, range(1))


@timed_case
def slow_readings_end_limit(stage: Stage) -> Wrong | None:
    return overload_behind_slow_readings(stage, range(21))


@timed_case
def sleeping_inverters(stage: Stage) -> Wrong | None:
    """Solar inverters, 35% of a feeder, switch off for the night. The others stay at 80% of its limit."""
    homes = [Appliance(3_000, 3_000, 0, CHARGER) for _ in range(26)]
    cluster, fleet = stage.started([40], appliances=homes + [Appliance(0, 0, 0, SOLAR) for _ in range(14)])
    wanted_w = 3_000 * len(homes)
    cluster.order("feeder-limit", "0", "--watts", str(int(wanted_w / 0.8)))
    if (least_w := min(Trace(fleet.load_w, 5).values)) < wanted_w:
        return Wrong(f"a feeder at 80% of its limit was curtailed to {least_w / wanted_w * 0.8:.0%} before dusk")
    fleet.switch_off(range(26, 40))
    time.sleep(20)
    share = statistics.mean(Trace(fleet.load_w, 10).values) / wanted_w
    evidence = f"a feeder at 80% of its limit is curtailed to {share * 0.8:.0%}, since its inverters are off"
    return Wrong(evidence, 1 - share) if share < 0.98 else None


class ModbusInverter(Appliance):
    """It is polled every 200 ms, acts 0.3 s later, and refreshes its registers once a second."""

    def __init__(self) -> None:
        super().__init__()
        now = time.monotonic()
        self.refresh, self.poll = now + random.random(), now + random.random() / 5
        self.orders, self.registers, self.polled = [(0.0, 0)], (0, 50_000), (0, 50_000)

    def follow(self, order: int) -> None:
        now = time.monotonic()
        if now >= self.refresh:
            self.refresh += 1 + (now - self.refresh) // 1
            self.true_w = self.wanted_w([it for at, it in self.orders if at <= now - 0.3][-1])
            self.registers = round(self.true_w), self.true_mhz
        if now >= self.poll:
            self.poll, self.polled, self.orders = now + 0.2, self.registers, [*self.orders[-5:], (now, order)]

    def power_w(self, order: int) -> int:
        return self.polled[0]

    def frequency_mhz(self) -> int:
        return self.polled[1]


@timed_case
def slow_devices_throttled(stage: Stage) -> Wrong | None:
    """40 slow batteries of 3 kW can't pass 75% of their feeder's 160 kW. The frequency steps to 49.75 Hz.

    The bug hit only some regions, mostly in their first step. So 32 new ones are tried, four at a time.
    """
    cluster, fleet = stage.started([1])
    for first in range(1, 33, 4):
        ids = range(1000 * first, 1000 * first + 160)
        cluster.enrol_rows(f"{id},{first + n // 40},{first + n // 40},enrol" for n, id in enumerate(ids))
        fleet.appliances.update((id, ModbusInverter()) for id in ids)
        fleet.switch_on(ids)
        fleet.wait_until_steady()
        step = fleet.collect(40)[0][-1]
        for id in ids:
            fleet.appliances[id].true_mhz = 49_750
        fleet.collect(50)
        fleet.switch_off(ids)
        for region in range(first, first + 4):
            commands = cluster.pages(f"/v1/commands?region={region}&", "commands", step, step + 8000)
            if max((it["activation"] for it in commands), default=0) < 0.99:
                raise NoVerdict(f"region {region} was not activated in full")
            if (bound := min((limit["activation"] for it in commands for limit in it["limits"]), default=1)) < 0.9:
                return Wrong(f"a feeder that can't overload was held at {bound:.0%} of the activation", 1 - bound)
    return None
