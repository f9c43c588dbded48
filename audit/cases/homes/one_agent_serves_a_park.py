"""One agent has 2,000 batteries with 1 s meters, each on a Modbus connection of its own.

While they follow a dispatch, 99% of them must be in the windows. In the control nothing is dispatched.
"""

import asyncio
import multiprocessing
import resource
import statistics
import struct
import time
from collections.abc import Callable
from pathlib import Path

from ..case import Stage, Wrong, case_by_name, verdict
from ..dispatch import dispatch
from .home import Alone
from .plant import Plant
from .sunspec import Inverter

BATTERIES, SERVERS, FIRST_PORT, RATED_W, JUDGED_S = 2000, 4, 20_000, 4000, 20


class Unthreaded(Plant):
    def on_refresh(self, work: Callable[[int], None]) -> None:
        """Its server refreshes it."""


class Connection(asyncio.Protocol):
    def __init__(self, inverter: Inverter) -> None:
        self.inverter = inverter

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        assert isinstance(transport, asyncio.Transport)
        self.transport = transport

    def data_received(self, data: bytes) -> None:
        body = self.inverter.answer(data[7:])
        self.transport.write(data[:4] + struct.pack(">HB", len(body) + 1, data[6]) + body)


def serve(ports: range) -> None:
    async def refresh(port: int) -> None:
        inverter = Inverter(Unthreaded(0, -RATED_W, RATED_W, 60), [701, 702, 704, 713], RATED_W)
        loop = asyncio.get_running_loop()
        await loop.create_server(lambda: Connection(inverter), "127.0.0.1", port)
        for count in range(10**9):
            await asyncio.sleep(1 - (loop.time() + port / 997) % 1)
            inverter.measure(count)

    async def refresh_all() -> None:
        await asyncio.gather(*map(refresh, ports))

    resource.setrlimit(resource.RLIMIT_NOFILE, resource.getrlimit(resource.RLIMIT_NOFILE)[1:] * 2)
    asyncio.run(refresh_all())


def park(stage: Stage) -> Alone:
    ports = range(FIRST_PORT, FIRST_PORT + BATTERIES)
    for server in range(SERVERS):
        multiprocessing.get_context("fork").Process(target=serve, args=[ports[server::SERVERS]], daemon=True).start()
    return Alone(stage, [f'sunspec.address = "127.0.0.1:{port}"' for port in ports], feeders=4)


@case_by_name(cores=8)
def one_agent_serves_a_park(stage: Stage) -> Wrong | None:
    home = park(stage)
    home.offers("up", BATTERIES * RATED_W, 60)
    asked_w = 0 if stage.control else home.reserve("up") / 2
    if asked_w:
        dispatch(home.cluster, asked_w)
    time.sleep(10)

    def busy_s() -> float:
        return sum(map(int, Path(f"/proc/{home.agent.pid}/stat").read_text().split()[13:15])) / 100

    began_ms, busy_before_s = int(time.time()) * 1000, busy_s()
    time.sleep(JUDGED_S)
    cores = (busy_s() - busy_before_s) / JUDGED_S
    time.sleep(2)
    windows = home.cluster.pages("/v1/regions/windows?ids=0&", "windows", began_ms, began_ms + 1000 * JUDGED_S)
    coverage, given_w = [it["coverage"] for it in windows], -statistics.mean(it["power_w"] for it in windows)
    return verdict(
        min(coverage) >= 0.99 and abs(given_w - (0 if stage.control else BATTERIES * RATED_W / 2)) < 0.02 * 4e6,
        f"coverage is {statistics.mean(coverage):.2%}, and at least {min(coverage):.2%}; "
        f"it gives {given_w:.0f} W of {asked_w:.0f}, on {cores:.2f} cores",
    )
