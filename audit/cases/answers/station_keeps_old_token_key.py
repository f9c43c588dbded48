"""A station runs with `--dir` while the token key is rotated by the manual. Its control room must still be served.

The control only restarts the nodes.
"""

import time
from signal import SIGTERM

from harness import soon
from harness.station import Station

from ..case import Stage, Wrong, case, verdict
from ..market import trading

CONFIRMATION, FREQUENCY, INVALID = 7, 101, 0x80


@case
def station_keeps_old_token_key(stage: Stage) -> Wrong | None:
    cluster, _ = trading(stage, [20])
    station = Station(cluster, 2404, "--direct-setpoints")
    if not stage.control:
        cluster.cli("rotate", "tokens")
    for name in cluster.named("coordinator") + cluster.named("aggregator"):
        cluster.end_nodes(SIGTERM, name)
        cluster.start_nodes(name)
        cluster.wait_until_healthy()
        station.read(FREQUENCY)
    time.sleep(8)

    def takes_a_setpoint() -> bool:
        station.send_setpoint(0.01)
        return station.answer(CONFIRMATION, 150)[0]

    is_valid, is_confirmed = soon(lambda: not station.read(FREQUENCY)[4] & INVALID), soon(takes_a_setpoint)
    return verdict(
        is_valid and is_confirmed, f"the frequency is valid: {is_valid}; a setpoint is taken: {is_confirmed}"
    )
