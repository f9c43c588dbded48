"""A charger with a car, on the `ocpp` package. That holds every message against OCPP's schemas, in both directions."""

import asyncio
import base64
import logging
import ssl
import time
from collections.abc import Coroutine
from contextlib import suppress
from dataclasses import dataclass, field
from datetime import datetime
from typing import Any

from ocpp.routing import after, on
from ocpp.v16 import ChargePoint, call, call_result
from ocpp.v16.enums import (
    Action,
    ChargePointErrorCode,
    ChargePointStatus,
    ChargingProfileStatus,
    ClearChargingProfileStatus,
    ConfigurationStatus,
    TriggerMessageStatus,
)
from websockets import Subprotocol, WebSocketException
from websockets.asyncio.client import ClientConnection, connect

from ..market import utc
from .plant import background

PORT, PASSWORD, VOLTS, CAR_A = 9000, "0123456789abcdef", 230, 16
DOOR = f'[ocpp]\nlisten = "127.0.0.1:{PORT}"\n'

logging.getLogger("ocpp").setLevel(logging.CRITICAL)


def dial(
    id: str, password: str | None = PASSWORD, tls: ssl.SSLContext | None = None, offer: str = "ocpp1.6"
) -> connect:
    login = {"Authorization": "Basic " + base64.b64encode(f"{id}:{password}".encode()).decode()} if password else {}
    address = f"{'wss' if tls else 'ws'}://127.0.0.1:{PORT}/ocpp/{id}"
    return connect(address, subprotocols=[Subprotocol(offer)], additional_headers=login, ssl=tls, proxy=None)


@dataclass
class Charger:
    """It calls again whenever its connection has ended."""

    id: str
    phases: int = 3
    fixed_meter_s: float | None = None
    """It sends values this often, and neither takes another interval nor sends any on request."""
    answer_s: float = 0
    """It takes so long over each profile."""
    refuses: bool = False
    tls: ssl.SSLContext | None = None
    is_online: bool = True
    behind_s: float = 0
    """Its values are so old."""
    profiles: list[tuple[float, float, float]] = field(default_factory=list)
    """Each that it has taken: its start, its end and its amperes."""
    held: tuple[float, float, float] = (0, 0, 0)
    connections: int = 0

    def start(self) -> str:
        """Returns its line of config."""
        self.loop = asyncio.new_event_loop()
        background(self.loop.run_until_complete, self.run())
        return f'ocpp = {{ id = "{self.id}", password = "{PASSWORD}", profile_s = 10 }}'

    def do(self, work: Coroutine[Any, Any, object]) -> None:
        asyncio.run_coroutine_threadsafe(work, self.loop).result(30)

    @property
    def amps(self) -> float:
        start, end, limit_a = self.held
        return min(CAR_A, limit_a) if start <= time.time() < end else CAR_A

    @property
    def power_w(self) -> float:
        return self.amps * VOLTS * self.phases

    async def run(self) -> None:
        while True:
            await asyncio.sleep(0.5)
            with suppress(OSError, WebSocketException, ExceptionGroup):
                if self.is_online:
                    async with dial(self.id, tls=self.tls) as self.socket, asyncio.TaskGroup() as tasks:
                        self.connections += 1
                        point = Point(self, self.socket)
                        tasks.create_task(point.start())
                        tasks.create_task(point.charge())


class Point(ChargePoint):
    def __init__(self, charger: Charger, socket: ClientConnection) -> None:
        super().__init__(charger.id, socket)
        self.charger, self.meter_s = charger, charger.fixed_meter_s or 60

    async def charge(self) -> None:
        if self.charger.connections == 1:
            await self.call(call.BootNotification("Box", "Example"), suppress=False)
            await self.call(call.Authorize("tag"), suppress=False)
            await self.call(call.StartTransaction(1, "tag", 0, utc(time.time())), suppress=False)
        await self.call(call.StatusNotification(1, ChargePointErrorCode.no_error, ChargePointStatus.charging))
        while True:
            await self.send_values()
            sent = time.monotonic()
            while time.monotonic() < sent + self.meter_s:
                await asyncio.sleep(0.05)

    async def send_values(self) -> None:
        charger = self.charger
        values = [{"measurand": "Power.Active.Import", "unit": "kW", "value": f"{charger.power_w / 1000:.3f}"}]
        for phase in range(1, 4):
            amps = charger.amps if phase <= charger.phases else 0
            values.append({"measurand": "Current.Import", "phase": f"L{phase}", "value": str(amps)})
        entry = {"timestamp": utc(time.time() - charger.behind_s), "sampledValue": values}
        await self.call(call.MeterValues(1, [entry]), suppress=False)

    @on(Action.change_configuration)
    def configure(self, key: str, value: str) -> call_result.ChangeConfiguration:
        if self.charger.fixed_meter_s:
            return call_result.ChangeConfiguration(ConfigurationStatus.rejected)
        self.meter_s = int(value) if key == "MeterValueSampleInterval" else self.meter_s
        return call_result.ChangeConfiguration(ConfigurationStatus.accepted)

    @on(Action.trigger_message)
    def trigger(self, **_: object) -> call_result.TriggerMessage:
        is_fixed = self.charger.fixed_meter_s
        return call_result.TriggerMessage(TriggerMessageStatus("NotImplemented" if is_fixed else "Accepted"))

    @after(Action.trigger_message)
    async def triggered(self, **_: object) -> None:
        if not self.charger.fixed_meter_s:
            await self.send_values()

    @on(Action.set_charging_profile)
    async def limit(self, connector_id: int, cs_charging_profiles: dict[str, Any]) -> call_result.SetChargingProfile:
        await asyncio.sleep(self.charger.answer_s)
        if self.charger.refuses or connector_id != 1:
            return call_result.SetChargingProfile(ChargingProfileStatus.rejected)
        schedule = cs_charging_profiles["charging_schedule"]
        start, [period] = datetime.fromisoformat(schedule["start_schedule"]), schedule["charging_schedule_period"]
        self.charger.held = start.timestamp(), start.timestamp() + schedule["duration"], float(period["limit"])
        self.charger.profiles.append(self.charger.held)
        return call_result.SetChargingProfile(ChargingProfileStatus.accepted)

    @on(Action.clear_charging_profile)
    def clear(self, **_: object) -> call_result.ClearChargingProfile:
        self.charger.held = (0, 0, 0)
        return call_result.ClearChargingProfile(ClearChargingProfileStatus.accepted)
