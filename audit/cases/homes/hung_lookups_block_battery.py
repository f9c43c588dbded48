"""Appliances that can't be reached must not keep another of the same agent from following or reporting.

One battery has a numeric address. Twenty inverters and ten MQTT brokers have host names, and the name server has
stopped answering. In the control it answers that it knows no such name. Only the agent's own mount namespace names that
server.
"""

import socket
import time

from harness import within

from ..case import Stage, Wrong, timed_case, verdict
from .home import Alone
from .plant import Plant, background
from .sunspec import Inverter, modbus


@timed_case
def hung_lookups_block_battery(stage: Stage) -> Wrong | None:
    def serve_names(server: socket.socket) -> None:
        while True:
            question, asker = server.recvfrom(512)
            if stage.control:
                server.sendto(question[:2] + b"\x81\x83" + question[4:], asker)

    (server := socket.socket(type=socket.SOCK_DGRAM)).bind(("127.0.0.1", 53))
    background(serve_names, server)
    (resolver := stage.folder / "resolv.conf").write_text("nameserver 127.0.0.1\n")

    class Unresolved(Alone):
        launcher = ("unshare", "--mount", "sh", "-c", 'mount --bind "$0" /etc/resolv.conf && exec "$@"', str(resolver))

    battery = Plant(0, -4000, 4000, 60, refresh_s=0.5)
    links = [modbus({1: Inverter(battery, [701, 702, 704, 713], 4000)})]
    links += [f'sunspec.address = "roof-{number}.test:502"' for number in range(20)]
    links += [f'mqtt = {{ broker = "{it}.test:1883", class = "solar", power.topic = "w" }}' for it in "abcdefghij"]
    home = Unresolved(stage, links, delay_ms=None)
    home.wait_for_reserve("up", 4000)
    time.sleep(60)
    home.activate(1)
    follows = within(5, lambda: battery.power_w < -3900)
    home.cluster.order("emergency-stop")
    time.sleep(2)
    saved = len(home.readings(15))
    return verdict(
        follows and saved > 20, f"it follows within 5 s: {follows}. After a stop, {saved} of 30 values are saved"
    )
