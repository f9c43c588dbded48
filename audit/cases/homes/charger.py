"""A charger with a car, on the `ocpp` package. That holds every message against OCPP's schemas, in both directions.

The charger keeps OCPP 1.6's rules for stacking profiles, and its car takes seconds to follow one.
"""

import asyncio
import base64
import logging
import ssl
import time
from collections import deque
from collections.abc import Coroutine
from contextlib import suppress
from dataclasses import dataclass, field
from datetime import UTC, datetime
from typing import Any

from ocpp.exceptions import OCPPError
from ocpp.routing import after, on
from ocpp.v16 import ChargePoint, call, call_result
from ocpp.v16.enums import (
    Action,
    ChargePointErrorCode,
    ChargePointStatus,
    ChargingProfileStatus,
    ClearChargingProfileStatus,
    ConfigurationStatus,
    GetCompositeScheduleStatus,
    TriggerMessageStatus,
)
from websockets import Subprotocol, WebSocketException
from websockets.asyncio.client import connect

from harness import Json

from .plant import background

PORT, PASSWORD, VOLTS, CAR_A = 9000, "0123456789abcdef", 230, 16
DOOR = f'[ocpp]\nlisten = "127.0.0.1:{PORT}"\n'
POWER, CURRENT, ENERGY = "Power.Active.Import", "Current.Import", "Energy.Active.Import.Register"
MEASURANDS = "MeterValuesSampledData"
FULL_W, OFFER_W = 3 * VOLTS * CAR_A, 3 * VOLTS * (CAR_A - 6)
FUSE = (32.0, 3)

Rate = tuple[float, int]
"""Amperes and phases."""

logging.getLogger("ocpp").setLevel(logging.CRITICAL)


def dial(
    id: str, password: str | None = PASSWORD, tls: ssl.SSLContext | None = None, offer: str = "ocpp1.6"
) -> connect:
    login = {"Authorization": "Basic " + base64.b64encode(f"{id}:{password}".encode()).decode()} if password else {}
    address = f"{'wss' if tls else 'ws'}://127.0.0.1:{PORT}/ocpp/{id}"
    return connect(address, subprotocols=[Subprotocol(offer)], additional_headers=login, ssl=tls, proxy=None)


def date(second: float, places: str = "seconds") -> str:
    return datetime.fromtimestamp(second, UTC).isoformat(timespec=places)


def second_of(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()


@dataclass(frozen=True)
class Profile:
    level: int
    periods: list[tuple[float, float, int]]
    """Each has its first second, amperes and phases."""
    purpose: str = "TxDefaultProfile"
    start: float = field(default_factory=lambda: time.time() - 1)
    duration_s: float = float("inf")
    id: int = 7

    def rate(self, now: float) -> Rate | None:
        begun = [it[1:] for it in self.periods if it[0] <= now - self.start < self.duration_s]
        return begun[-1] if begun else None


@dataclass
class Charger:
    """It calls again whenever its connection has ended."""

    id: str = "box"
    profiles: list[Profile] = field(default_factory=list)
    has_car: bool = True
    car_a: float = CAR_A
    car_phases: int = 3
    react_s: float = 1
    up_a_s: float = 8
    """The car follows an offer after `react_s`, and rises by so many amperes a second. It falls by 8."""
    fixed_meter_s: int | None = None
    """It sends values this often, and neither takes another interval nor sends any on request."""
    save_s: float = 0
    """It takes so long over each profile, and handles other calls meanwhile."""
    refuses: bool = False
    skips_heartbeats: bool = False
    clock_s: float = 0
    """Its clock is so far ahead."""
    behind_s: float = 0
    """Its values are so old."""
    late_s: float = 0
    """It first calls after so long."""
    tls: ssl.SSLContext | None = None
    profile_s: int | None = None
    """For its line of config. By default the line leaves that key out."""
    is_online: bool = True
    connections: int = 0
    limits: list[tuple[float, float]] = field(default_factory=list)
    """When it was sent each profile that begins at once, and its amperes."""
    least_a: float = float("inf")
    """The least in any profile that it was sent, also in one that begins later."""

    def __post_init__(self) -> None:
        self.keys = {MEASURANDS: ENERGY, "MeterValueSampleInterval": "60", "HeartbeatInterval": "300"}
        if self.fixed_meter_s:
            self.keys |= {MEASURANDS: f"{POWER},{CURRENT}", "MeterValueSampleInterval": str(self.fixed_meter_s)}
        self.is_booted, (self.amps, self.phases) = False, self.offer()
        self.transaction: int | None = None
        self.past: deque[tuple[float, Rate, float]] = deque(maxlen=100)

    def start(self) -> str:
        """Returns its line of config."""
        self.loop = asyncio.new_event_loop()
        background(self.loop.run_until_complete, self.run())
        life = f", profile_s = {self.profile_s}" if self.profile_s else ""
        return f'ocpp = {{ id = "{self.id}", password = "{PASSWORD}"{life} }}'

    def do(self, work: Coroutine[Any, Any, object]) -> None:
        asyncio.run_coroutine_threadsafe(work, self.loop).result(30)

    def now(self) -> float:
        return time.time() + self.clock_s

    @property
    def power_w(self) -> float:
        return self.amps * VOLTS * self.phases

    @property
    def is_limited(self) -> bool:
        return self.limit()[0] < self.car_a

    @property
    def status(self) -> str:
        return "Available" if not self.has_car else "Charging" if self.offer()[0] else "SuspendedEVSE"

    def limit(self, ahead_s: float = 0) -> Rate:
        """Of each purpose, the valid profile with the highest level counts."""
        by_level = sorted(self.profiles, key=lambda it: it.level)
        top = {it.purpose: rate for it in by_level if (rate := it.rate(self.now() + ahead_s))}
        rates = [top.get("TxProfile") or top.get("TxDefaultProfile", FUSE), top.get("ChargePointMaxProfile", FUSE)]
        return min(it[0] for it in rates), min(it[1] for it in rates)

    def offer(self) -> Rate:
        amps, phases = self.limit()
        return min(amps, self.car_a) if self.has_car and amps >= 6 else 0, min(self.car_phases, phases)

    def before(self, seconds: float) -> tuple[Rate, float]:
        """Its offer and its amperes of so long ago."""
        then = time.monotonic() - seconds
        return next((it for it in reversed(self.past) if it[0] <= then), self.past[0])[1:]

    async def drive(self) -> None:
        last = time.monotonic()
        while True:
            self.past.append((now := time.monotonic(), self.offer(), self.amps))
            (amps, self.phases), _ = self.before(self.react_s)
            step = max(-8 * (now - last), min(self.up_a_s * (now - last), amps - self.amps))
            self.amps, last = round(self.amps + step, 3) if self.has_car else 0, now
            await asyncio.sleep(0.1)

    async def run(self) -> None:
        self.driving = asyncio.create_task(self.drive())
        await asyncio.sleep(self.late_s)
        while True:
            await asyncio.sleep(0.5)
            with suppress(OSError, WebSocketException, ExceptionGroup):
                if self.is_online:
                    async with dial(self.id, tls=self.tls) as self.socket, asyncio.TaskGroup() as tasks:
                        self.connections += 1
                        tasks.create_task((point := Point(self)).charge())
                        while True:
                            tasks.create_task(point.route_message(await self.socket.recv()))

    async def reboot(self) -> None:
        self.is_booted, self.transaction = False, None
        await self.socket.close()

    def values(self) -> list[Json]:
        """The measurands that it is set to send."""
        values = [{"measurand": ENERGY, "unit": "Wh", "value": "1000"}]
        values += [{"measurand": POWER, "unit": "W", "value": f"{self.power_w:.0f}"}]
        for phase in (1, 2, 3):
            amps = self.amps * (phase <= self.phases)
            values += [{"measurand": CURRENT, "unit": "A", "phase": f"L{phase}", "value": f"{amps:.2f}"}]
        return [it for it in values if it["measurand"] in self.keys[MEASURANDS]]

    def entries(self) -> list[Json]:
        return [{"timestamp": date(self.now() - self.behind_s, "milliseconds"), "sampledValue": self.values()}]

    def configure(self, key: str, value: str) -> str:
        if self.fixed_meter_s:
            return "Rejected"
        self.keys[key] = value
        return "Accepted"

    def triggers(self, message: str) -> bool:
        return message != "MeterValues" or not self.fixed_meter_s

    def take(self, new: Profile) -> None:
        """It replaces one with its id, or with its purpose and level."""
        others = [it for it in self.profiles if it.id != new.id and (it.purpose, it.level) != (new.purpose, new.level)]
        self.profiles = [*others, new]

    def clear(self, id: int) -> bool:
        before, self.profiles = self.profiles, [it for it in self.profiles if it.id != id]
        return before != self.profiles


class Point(ChargePoint):
    def __init__(self, box: Charger) -> None:
        super().__init__(box.id, box.socket)
        self.box, self.said, self.last_call, self.last_beat = box, "", time.monotonic(), time.monotonic()

    async def ask(self, payload: Any) -> Any:
        self.last_call = time.monotonic()
        with suppress(OCPPError):
            return await self.call(payload, suppress=False)

    async def beat(self, payload: object) -> None:
        self.last_beat = time.monotonic()
        self.box.clock_s = second_of((await self.ask(payload)).current_time) - time.time()

    async def send_values(self) -> None:
        await self.ask(call.MeterValues(1, self.box.entries(), self.box.transaction))

    async def charge(self) -> None:
        box, sent = self.box, time.monotonic()
        if not box.is_booted:
            await self.beat(call.BootNotification("Box", "Example"))
            box.is_booted = True
        while True:
            if box.has_car and not box.transaction:
                begun = await self.ask(call.StartTransaction(1, "tag", 0, date(box.now())))
                box.transaction, sent = begun.transaction_id, time.monotonic()
            if box.transaction and not box.has_car:
                ended, box.transaction = box.transaction, None
                box.profiles = [it for it in box.profiles if it.purpose != "TxProfile"]
                await self.ask(call.StopTransaction(1000, date(box.now()), ended))
            if self.said != box.status:
                self.said = box.status
                await self.ask(call.StatusNotification(1, ChargePointErrorCode.no_error, ChargePointStatus(self.said)))
            # Periodic values belong to a transaction.
            if box.transaction and time.monotonic() >= (due := sent + int(box.keys["MeterValueSampleInterval"])):
                sent = max(due, time.monotonic() - 0.2)
                await self.send_values()
            quiet_since = self.last_call if box.skips_heartbeats else self.last_beat
            if time.monotonic() >= quiet_since + int(box.keys["HeartbeatInterval"]):
                await self.beat(call.Heartbeat())
            await asyncio.sleep(0.05)

    @on(Action.change_configuration)
    def configure(self, key: str, value: str) -> call_result.ChangeConfiguration:
        return call_result.ChangeConfiguration(ConfigurationStatus(self.box.configure(key, value)))

    @on(Action.get_configuration)
    def configuration(self, key: list[str] | None = None) -> call_result.GetConfiguration:
        keys = self.box.keys | {"ChargeProfileMaxStackLevel": "8"}
        shown: list[Any] = [{"key": it, "readonly": False, "value": keys[it]} for it in key or keys]
        return call_result.GetConfiguration(shown)

    @on(Action.trigger_message)
    def trigger(self, requested_message: str, **_: object) -> call_result.TriggerMessage:
        status = "Accepted" if self.box.triggers(requested_message) else "NotImplemented"
        return call_result.TriggerMessage(TriggerMessageStatus(status))

    @after(Action.trigger_message)
    async def triggered(self, requested_message: str, **_: object) -> None:
        with suppress(WebSocketException, TimeoutError):
            if not self.box.triggers(requested_message):
                pass
            elif requested_message == "StatusNotification":
                self.said = ""
            elif requested_message == "Heartbeat":
                await self.beat(call.Heartbeat())
            else:
                await self.send_values()

    @on(Action.set_charging_profile)
    async def take(self, connector_id: int, cs_charging_profiles: Json) -> call_result.SetChargingProfile:
        box, sent, schedule = self.box, cs_charging_profiles, cs_charging_profiles["charging_schedule"]
        periods = schedule["charging_schedule_period"]
        profile = Profile(
            sent["stack_level"],
            [(it["start_period"], float(it["limit"]), it.get("number_phases", 3)) for it in periods],
            sent["charging_profile_purpose"],
            second_of(schedule["start_schedule"]),
            schedule["duration"],
            sent["charging_profile_id"],
        )
        box.least_a = min(box.least_a, *(amps for _, amps, _ in profile.periods))
        if rate := profile.rate(box.now() + 1):
            box.limits.append((time.monotonic(), rate[0]))
        await asyncio.sleep(box.save_s)
        is_stray = profile.purpose == "TxProfile" and sent["transaction_id"] != box.transaction
        if box.refuses or is_stray or connector_id != 1:
            return call_result.SetChargingProfile(ChargingProfileStatus.rejected)
        box.take(profile)
        return call_result.SetChargingProfile(ChargingProfileStatus.accepted)

    @on(Action.clear_charging_profile)
    def clear(self, id: int) -> call_result.ClearChargingProfile:
        status = ClearChargingProfileStatus("Accepted" if self.box.clear(id) else "Unknown")
        return call_result.ClearChargingProfile(status)

    @on(Action.get_composite_schedule)
    def composite(self, connector_id: int, duration: int, **_: object) -> call_result.GetCompositeSchedule:
        start, rates = date(self.box.now()), [self.box.limit(second) for second in range(duration)]
        periods = [
            {"start_period": second, "limit": amps, "number_phases": phases}
            for second, (amps, phases) in enumerate(rates)
            if not second or rates[second - 1] != (amps, phases)
        ]
        schedule = {"duration": duration, "charging_rate_unit": "A", "charging_schedule_period": periods}
        return call_result.GetCompositeSchedule(GetCompositeScheduleStatus.accepted, connector_id, start, schedule)
