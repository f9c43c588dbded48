"""UDP is blocked, and the tunnel in use hangs.

The agent must move to the other one. In the control, that tunnel is killed.
"""

import re
import subprocess
import time
from signal import SIGKILL, SIGSTOP

from harness import Json, wait_for, within
from harness.network import drop

from ..case import Stage, Wrong, case, verdict
from .home import Home
from .plant import Plant
from .sunspec import Inverter, modbus
from .tunnels import start_tunnel

TABLES = "".join(f'[[tunnel]]\nname = "t{it}"\npublic = "127.0.9.{it + 1}:443"\n' for it in (0, 1))


def ports(process: subprocess.Popen[bytes], kind: str) -> set[int]:
    sockets = subprocess.run(["ss", "-Hnp", kind], check=True, capture_output=True, text=True).stdout
    return set(map(int, re.findall(rf":(\d+) .*pid={process.pid},", sockets)))


@case
def hung_tunnel(stage: Stage) -> Wrong | None:
    plant = Plant(500, -4000, 4000, 60)
    home = Home(stage, modbus({1: Inverter(plant, [701, 702, 704, 713], 4000)}), tables=TABLES)
    tunnels = [start_tunnel(home.cluster, f"t{it}") for it in (0, 1)]

    def device() -> Json:
        return home.cluster.get("/v1/devices/20")

    home.wait_for_reserve("up", 4500)
    drop(f"udp dport {ports(home.agent, '-ua')}")
    home.activate(1)
    time.sleep(10)
    wait_for("control through a tunnel", lambda: device()["connection"] == "tunnel" and plant.power_w == -4000, 60)
    max(tunnels, key=lambda it: len(ports(it, "-t"))).send_signal(SIGKILL if stage.control else SIGSTOP)
    began = time.monotonic()
    time.sleep(8)
    is_back = within(67, lambda: device()["state"] == "reporting" and plant.power_w == -4000)
    return verdict(
        is_back,
        f"{time.monotonic() - began:.0f} s later the device is {device()['state']}, "
        f"and draws {plant.power_w} W under an order of -4000 W",
    )
