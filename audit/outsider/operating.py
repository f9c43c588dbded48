"""Orders, enrolment and the units' switches, and playing faults in turn."""

import contextlib
import json
import random
import threading
import time
import uuid
from collections.abc import Callable, Iterator
from typing import Any

from .cluster import Stuck
from .hands import Hands
from .network import AGGREGATORS
from .world import MINE, MUTE, MY_FEEDERS, NEVER, OFF, ON, SECOND, now

ORDERS: dict[
    str, tuple[str, str, tuple[int, ...], int | None]
] = {  # How to give and lift it, whom it binds, its activation.
    "stop": ("emergency-stop", "resume", MINE, None),
    "disarm": ("disarm 1", "arm 1", (1,), None),
    "setpoint": ("setpoint 2 --activation=-0.35 --for-s 3600", "clear-setpoint 2", (2,), -350),
}


class Operator(Hands):
    def play(self, *faults: Callable[["Operator"], None]) -> None:
        for fault in faults:
            name, began = str(fault.__doc__), now()
            print(f"{(began - self.c.began) / SECOND:5.0f} s  {name}", flush=True)
            self.c.note(f"== {name}")
            try:
                fault(self)
                self.settle()
                time.sleep(self.rng.uniform(1, 2))
            finally:
                self.record["faults"].append((name, began, now()))

    def insist(self, command: str) -> None:
        def give() -> bool:
            try:
                self.c.cli(*command.split())
            except Stuck as stuck:
                self.c.note(str(stuck))
                return False
            return True

        self.c.wait(f"`{command}` succeeded", give, 60)

    @contextlib.contextmanager
    def order(self, name: str, implied: bool = False) -> Iterator[None]:
        """The order stands while the body runs. One that is `implied` must do so without being given."""
        give, lift, regions, activation = ORDERS[name]
        times = [now(), NEVER, NEVER, NEVER]  # It was asked for and succeeded, and then so did its lifting.
        try:
            if not implied:
                self.insist(give)
            times[1] = now()
            yield
            time.sleep(0.7)
            times[2] = now()
            self.insist(lift)
            times[3] = now()
        finally:
            self.record["orders"] += [(name, region, activation, *times) for region in regions]

    def post(self, path: str, body: str, timeout: float = 1.5) -> Any:
        """Tries any aggregator, with one `Idempotency-Key`, until one says yes."""
        key, rng = uuid.uuid4().hex, random.Random()

        def ask() -> Any:
            node = rng.choice(AGGREGATORS)
            status, answer = self.c.client(node, timeout).ask(
                "POST", path, body, Idempotency_Key=key, Content_Type="application/json"
            )
            if status not in (0, 200, 503):
                self.c.fact("audit", False, f"{node} answered {status} {answer} to {path} {body!r}")
                raise Stuck(f"{path} was refused")
            return status == 200 and answer

        return self.c.wait(f"{path} {body!r} succeeded", ask)

    def set_limit(self) -> None:
        """An order that changes no command, and that the audit log must show once."""
        watts = 7_000_000_000 + len(self.limits)
        self.post("/v1/feeders/0/limit", json.dumps({"limit_w": watts}))
        self.limits.append(watts)

    def enrol(self, *rows: tuple[int, str, int | None]) -> int:
        """Each row is a unit, an action and a feeder. Returns the cluster time from which they count."""
        changes = [(self.units[unit][0], action, feeder) for unit, action, feeder in rows]
        self.touched |= {unit for unit, _, _ in rows}
        text = "device,feeder,action\n" + "".join(f"{d},{'' if f is None else f},{a}\n" for d, a, f in changes)
        answer = self.post("/v1/enrolment", text, timeout=3)
        self.c.note(f"the enrolment's answer: {answer}")
        self.c.fact("roster", answer["unchanged"] == 0, f"{text!r} changed every row, and its answer was {answer}")
        for device, action, feeder in changes:
            for row in self.record["roster"]:
                if row[0] == device and row[3] == NEVER:
                    row[3:] = answer["from"] // 200, action
            self.feeder.pop(device, None)
            if feeder is not None:
                self.feeder[device] = feeder
                self.record["roster"].append([device, feeder, answer["from"] // 200, NEVER, "stays"])
        return int(answer["from"])

    def elsewhere(self, unit: int) -> int:
        return self.rng.choice([f for f in MY_FEEDERS if f != self.feeder.get(self.units[unit][0])])

    def switch(self, state: int, *which: int) -> None:
        for unit in which:
            self.shared.switches[unit] = state
        self.touched |= set(which)
        self.c.note(f"units {which} are {('off', 'on', 'offline', 'mute', 'deaf', 'unheard')[state]}")

    @contextlib.contextmanager
    def meanwhile(self, job: Callable[[], None], pause: float) -> Iterator[None]:
        """Repeats the job in a thread, while the body runs."""
        done = threading.Event()

        def repeat() -> None:
            try:
                while not done.wait(pause * random.uniform(0.2, 1.8)):
                    job()
            except Stuck as stuck:
                self.c.fact("settles", False, str(stuck))

        (thread := threading.Thread(target=repeat)).start()
        try:
            yield
        finally:
            done.set()
            thread.join()

    def power_up(self) -> None:
        for n, (_, kind) in enumerate(self.units):
            self.shared.switches[n] = {"own": ON, "witness": MUTE}.get(kind, OFF)
