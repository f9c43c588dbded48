"""A gateway is added by the steps of docs/operate/nodes.md, which name no tunnel."""

import shutil
import signal
import subprocess
import time

from agent.home import TUNNEL, udp_ports
from harness import Deployment, DeviceProcess, Fleet, wait_for
from harness.home_firewall import FROM_DEVICES, TO_DEVICES, follow_devices

from ..case import NoVerdict, Stage, Wrong, case

GATEWAY = '[[node]]\nid = "gateway:3"\nsite = "site-3"\npeer = "127.0.4.2:13000"\npublic = "127.0.4.2:13001"\n'


@case
def added_gateway_strands_tunnel(stage: Stage) -> Wrong | None:
    """Tunnelled devices must still be acked. The control hands the tunnel its new file, and sends it SIGHUP."""
    cluster, ids = Deployment.init(stage.binary, stage.folder, [1000] * 6, tables=TUNNEL), range(0, 6000, 1000)
    cluster.start()
    made, installed = cluster.dir / "tunnels/a.toml", stage.folder / "a.toml"
    with (stage.folder / "tunnel.log").open("w") as log:
        command = [stage.binary, "tunnel", "--config", shutil.copy(made, installed)]
        tunnel = subprocess.Popen(list(map(str, command)), stdout=log, stderr=log)
    fleet = Fleet(cluster)
    fleet.switch_on(id + n for id in ids for n in range(1, 6))
    fleet.wait_until_steady()
    devices = [DeviceProcess(cluster, id) for id in ids]
    wait_for("acks by UDP", lambda: all(it.events("acked") for it in devices))
    follow_devices(port for it in devices for port in udp_ports(it.process.pid))
    stage.drop(FROM_DEVICES, TO_DEVICES)
    wait_for("the tunnel", lambda: all(cluster.get(f"/v1/devices/{id}")["connection"] == "tunnel" for id in ids))

    with (file := stage.folder / "cluster.toml").open("a") as text:
        text.write(GATEWAY)
    cluster.cli("init", str(file))
    cluster.described_by(file).start_nodes("gateway:3")
    if stage.control:
        shutil.copy(made, installed)
        tunnel.send_signal(signal.SIGHUP)
    cluster.order("node", "add", "gateway:3")

    def moved() -> list[DeviceProcess]:
        return [it for it in devices if cluster.get(f"/v1/devices/{it.id}")["gateway"] == 3]

    wait_for("a feeder on the new gateway", moved)
    time.sleep(25)
    before = {it: len(it.events("acked")) for it in moved()}
    if not before:
        raise NoVerdict("the new gateway has lost its feeders")
    time.sleep(15)
    if silent := [it.id for it, count in before.items() if len(it.events("acked")) == count]:
        return Wrong(f"devices {silent} get no ack 25 to 40 s after the move; {fleet.acked_within(3)} of 30 direct do")
    return None
