"""A station and a follower run with `--dir` while `rotate api` is carried out by the manual.

The control room must still be able to stop the fleet, and the follower must go on. The control only rolls.
"""

import struct
import time

from harness import Deployment, Fleet, soon, within
from harness.follower import Follower
from harness.station import ACTIVATION, Station

from ..case import Stage, Wrong, case, need, verdict
from .ended_authority_blocks_roll import serve_by_tls
from .machines import installed

SINGLE_COMMAND, CONFIRMATION, STOP, FREQUENCY, ON, SELECT, INVALID = 45, 7, 51, 101, 1, 0x80, 0x80


def takes_the_stop(station: Station) -> bool:
    for qualifier in (ON | SELECT, ON):
        station.send(SINGLE_COMMAND, ACTIVATION, STOP, struct.pack("B", qualifier))
        if not station.answer(CONFIRMATION, STOP)[0]:
            return False
    return True


@case
def station_keeps_old_api_authority(stage: Stage) -> Wrong | None:
    cluster = Deployment.init(stage.binary, stage.folder, [4, 4])
    for number, name in enumerate(cluster.named("aggregator"), 1):
        serve_by_tls(cluster, name, f"10.9.0.{number}")
    machines = installed(stage, cluster, wait_s=90)
    fleet = Fleet(cluster)
    fleet.switch_on(range(8))
    fleet.wait_until_steady()
    cluster.cli("status", "--wait", "90")
    follower = Follower(cluster, "follower", to_pipe=True)
    station = Station(cluster, 2404, "--t1", "255", "--t3", "600")
    need(soon(lambda: not station.read(FREQUENCY)[4] & INVALID), "the station has no values")

    def lines() -> int:
        return follower.lines.read_text().count("\n") if follower.lines else 0

    need(within(60, lines), "the follower has no rows")
    if not stage.control:
        print(cluster.cli("rotate", "api"))
    need(machines("roll", "aggregator"), "the roll failed")
    if not stage.control:
        print(cluster.cli("rotate", "api"))
    time.sleep(5)
    before = lines()
    is_valid, follows = soon(lambda: not station.read(FREQUENCY)[4] & INVALID), within(30, lambda: lines() > before)
    is_stopped = soon(lambda: takes_the_stop(station))
    within(4, lambda: not fleet.commanded())
    return verdict(
        is_valid and follows and is_stopped,
        f"the frequency is valid: {is_valid}; the stop is taken: {is_stopped}, and {fleet.commanded()} of 8 devices "
        f"obey; the follower goes on: {follows} (its exit code: {follower.process.poll()})",
    )
