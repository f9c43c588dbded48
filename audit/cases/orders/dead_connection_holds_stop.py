"""A firewall loses its state between the selection and the execution of an IEC 104 stop. New connections work.

The stop must be confirmed within 5 s, and the station must then show it, though its request for the settings would wait
for 30 s. In the control it loses nothing.
"""

import re
import subprocess
import time

from harness import wait_for, within
from harness.network import drop
from harness.station import ACTIVATION, Station

from ..case import Stage, Wrong, need, timed_case, verdict

STOP, SELECT, EXECUTE = 51, 0x81, 0x01


def forget_flows(ports: set[int]) -> None:
    listing = subprocess.check_output(["ss", "-Htn", "state", "established"], text=True)
    pairs = [(a, b) for a, b in re.findall(r":(\d+) +\S+:(\d+)", listing) if int(b) in ports]
    drop(*(f"tcp sport {a} tcp dport {b}" for pair in pairs for a, b in (pair, pair[::-1])))


@timed_case
def dead_connection_holds_stop(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([20])
    station, ports = Station(cluster, 2404), {cluster.port(it) for it in cluster.named("aggregator")}
    station.link.settimeout(60)

    def command(qualifier: int) -> bool:
        station.send(45, ACTIVATION, STOP, bytes([qualifier]))
        return station.answer(7, STOP)[0]

    # The station's own polls may take the dead connections first.
    for _ in range(3):
        wait_for("control", lambda: station.read(21)[0] == 0 and fleet.commanded() == 20)
        need(command(SELECT), "the selection was refused")
        forget_flows(set() if stage.control else ports)
        began = time.monotonic()
        is_confirmed, took = command(EXECUTE), time.monotonic() - began
        if wrong := verdict(is_confirmed and took < 5, f"after {took:.1f} s the stop is confirmed: {is_confirmed}"):
            return wrong
        if not within(10, lambda: station.read(21)[0] == 1):
            return Wrong("10 s after the stop, the station doesn't show it")
        cluster.order("resume")
    return None
