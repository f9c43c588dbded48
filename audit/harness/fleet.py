"""Many devices with the firmware of examples/device.py, on one thread."""

import contextlib
import functools
import heapq
import json
import random
import selectors
import socket
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterable
from typing import Any, ClassVar

import device as firmware
from device import Address, Battery, Device, clock

from .cluster import Cluster, Json
from .waiting import wait_for

# All devices of a region get the same commands, so one check of each signature is enough.
firmware.is_signed = functools.lru_cache(256)(firmware.is_signed)


class Appliance(Battery):
    """It draws its baseline, and follows an order at once within its headroom."""

    def __init__(self, baseline_w: int = 0, up_w: int = 3_000, down_w: int = 3_000, kind: int = 0) -> None:
        super().__init__()
        self.baseline_w, self.up_w, self.down_w, self.kind = baseline_w, up_w, down_w, kind
        self.true_mhz, self.true_w = 50_000, float(baseline_w)

    def wanted_w(self, order: int) -> float:
        return self.baseline_w - order * (self.up_w if order > 0 else self.down_w) / 1000

    def follow(self, order: int) -> None:
        """The fleet calls it every few milliseconds. A slower appliance overrides it."""
        self.true_w = self.wanted_w(order)

    def frequency_mhz(self) -> int:
        return round(random.gauss(self.true_mhz, 5))

    def power_w(self, order: int) -> int:
        self.follow(order)
        return round(random.gauss(self.true_w, 20))

    def headroom_w(self) -> tuple[int, int, int]:
        return self.baseline_w, self.up_w, self.down_w


class Fleet:
    """Its thread ends with the process. Each device has its own socket."""

    longest_stall_s: ClassVar[float] = 0
    """The longest that any fleet of this process went without a turn. It tells a starved run from a wrong product."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.lock, self.sockets = cluster, threading.RLock(), selectors.DefaultSelector()
        self.devices: dict[int, Device] = {}
        """Those that are on."""
        self.appliances: defaultdict[int, Appliance] = defaultdict(Appliance)
        self.flash: dict[int, Json] = {}
        self.boots: defaultdict[int, int] = defaultdict(int)
        self.saved: defaultdict[int, list[int]] = defaultdict(list)
        """For each device, the times of the readings that were acked as saved."""
        self.delay_s: Callable[[int, int], float | None] = lambda device, port: 0
        """How long a device's datagrams take to a port. None loses them."""
        self.on_applied: Callable[[int, int], None] = lambda device, epoch: None
        self.on_saved: Callable[[int], None] = lambda time_ms: None
        self.muted: set[int] = set()
        """The ports that no device hears."""
        self.deaf: set[int] = set()
        """The devices that get no commands."""
        self.new_socket: Callable[[], socket.socket] = lambda: socket.socket(type=socket.SOCK_DGRAM)
        self.delayed: list[tuple[float, bytes, Address, socket.socket]] = []
        threading.Thread(target=self.run, daemon=True).start()

    def switch_on(self, ids: Iterable[int]) -> None:
        ids = list(ids)
        if new := [str(id) for id in ids if id not in self.flash]:
            lines = map(json.loads, self.cluster.cli("device-keys", *new).splitlines())
            self.flash |= {int(keys["id"]): keys for keys in lines}
        with self.lock:
            self.switch_off(ids)
            for id in ids:
                self.boot(id)

    def switch_off(self, ids: Iterable[int]) -> None:
        with self.lock:
            for id in list(ids):
                self.devices.pop(id, None)

    def boot(self, id: int) -> None:
        def report(event: str, **facts: Any) -> None:
            if event == "acked" and facts["verdict"] == "saved":
                self.saved[id].append(facts["time"])
                self.on_saved(facts["time"])
            elif event == "applied":
                self.on_applied(id, facts["epoch"])
            elif event in ("key_list", "stop"):
                self.flash[id][event] = facts[event]

        def send(datagram: bytes, address: Address) -> None:
            if (delay_s := self.delay_s(id, address[1])) is not None:
                heapq.heappush(self.delayed, (time.monotonic() + delay_s, datagram, address, link))

        link = self.new_socket()
        self.boots[id] += 1
        self.devices[id] = Device(self.flash[id], self.boots[id], clock(), send, self.appliances[id], report, clock)
        self.sockets.register(link, selectors.EVENT_READ, self.devices[id])

    def run(self) -> None:
        ticked = time.monotonic()
        while True:
            ready = self.sockets.select(0.004)
            with self.lock:
                for key, _ in ready:
                    assert isinstance(key.fileobj, socket.socket)
                    datagram, (_, port, *_) = key.fileobj.recvfrom(1500)
                    if key.data.id in self.deaf and datagram[0] == firmware.COMMAND:
                        continue
                    if port not in self.muted and (device := self.devices.get(key.data.id)) and device is key.data:
                        device.receive(clock(), datagram)
                        self.appliances[device.id].follow(device.order or 0)
                if (waited_s := time.monotonic() - ticked) >= 0.004:
                    Fleet.longest_stall_s, ticked = max(Fleet.longest_stall_s, waited_s), ticked + waited_s
                    for id, device in self.devices.items():
                        device.tick(clock())
                        self.appliances[id].follow(device.order or 0)
                while self.delayed and self.delayed[0][0] <= time.monotonic():
                    _, datagram, address, link = heapq.heappop(self.delayed)
                    with contextlib.suppress(OSError):
                        link.sendto(datagram, address)

    def collect(self, count: int) -> dict[int, list[int]]:
        """Waits for so many more acks of each device that is on. Returns the times of those readings."""
        before = {id: len(self.saved[id]) for id in list(self.devices)}
        wait_for("acks", lambda: all(len(self.saved[id]) >= before[id] + count for id in before))
        return {id: self.saved[id][before[id] :] for id in before}

    def acked_within(self, seconds: float) -> int:
        """How many devices get an ack in the next seconds."""
        before = {id: len(self.saved[id]) for id in list(self.devices)}
        time.sleep(seconds)
        return sum(len(self.saved[id]) > count for id, count in before.items())

    def wait_until_steady(self) -> None:
        self.collect(10)
        wait_for("commands", lambda: None not in self.orders())

    def orders(self) -> list[int | None]:
        """In thousandths of the headroom. None is the safe default."""
        with self.lock:
            return [device.order for device in self.devices.values()]

    def commanded(self) -> int:
        return sum(order is not None for order in self.orders())

    def set_hz(self, hz: float, ids: Iterable[int] | None = None) -> None:
        with self.lock:
            for id in self.devices if ids is None else ids:
                self.appliances[id].true_mhz = round(1000 * hz)

    def load_w(self, feeder: int = 0) -> float:
        """What the devices that take themselves for that feeder's truly draw."""
        with self.lock:
            return sum(self.appliances[id].true_w for id, it in self.devices.items() if it.feeder == feeder)

    def given_w(self, region: int = 0) -> float:
        """What the devices that take themselves for that region's truly give."""
        with self.lock:
            here = [self.appliances[id] for id, it in self.devices.items() if it.region == region]
            return sum(it.baseline_w - it.true_w for it in here)
