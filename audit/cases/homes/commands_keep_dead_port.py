"""A router gets a new public address, and keeps the old one for flows in use. The provider drops what comes from that.

As in `new_home_address_strands_agent`, what is sent to the old address still arrives. The agent must return, and follow
a dispatch. In the control the old address is dead in both directions.
"""

import subprocess
import time

from harness import Deployment, wait_for, within
from harness.network import drop

from ..case import Stage, Wrong, case, verdict
from ..steering import dispatch
from .new_address_strands_senders import Elsewhere
from .tunnels import start_agent, way


@case
def commands_keep_dead_port(stage: Stage) -> Wrong | None:
    cluster = Deployment.init(stage.binary, stage.folder, [20, 1])
    ports = {cluster.port(it) for it in cluster.named("gateway") + cluster.named("relay")}

    def translate(public: str) -> None:
        rule = f"ip saddr 127.0.0.1 udp dport {ports} snat to {public}"
        chain = f"chain c {{ type nat hook postrouting priority 0; {rule}; }}"
        rules = f"table ip nat\nflush table ip nat\ntable ip nat {{ {chain}; }}"
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)

    translate("127.50.0.1")
    fleet = stage.start(cluster, 0)
    fleet.new_socket = Elsewhere
    fleet.switch_on(range(20))
    cluster.order("default-limit", "--w-per-device", "10000")
    _, [plant] = start_agent(cluster, [20])
    fleet.wait_until_steady()
    dispatch(cluster, 20_000)
    wait_for("a setpoint", lambda: plant.setpoint_w is not None)
    time.sleep(25)  # It has a short ticket by then.
    translate("127.50.0.2")
    drop("ip saddr 127.50.0.1", *["ct reply ip daddr 127.50.0.1"] * stage.control)
    began = time.monotonic()
    time.sleep(20)
    is_back = within(40, lambda: plant.setpoint_w is not None)
    evidence = f"{time.monotonic() - began:.0f} s later its readings come {way(cluster, 20)}"
    return verdict(is_back, f"{evidence}, and its setpoint is {plant.setpoint_w}")
