"""An agent beside a tunnel."""

import subprocess
from collections.abc import Iterable, Sequence

from agent.home import udp_ports
from agent.inverter import Inverter
from agent.plant import Plant
from harness import Cluster, Deployment
from harness.home_firewall import FROM_DEVICES, GROUP, TO_DEVICES, follow_devices
from harness.network import drop

from ..case import Stage
from ..steering import batteries

TUNNEL = '[[tunnel]]\nname = "a"\npublic = "127.0.9.1:443"\n'


def block_udp(process: subprocess.Popen[bytes], ways: Iterable[str] = ("sport", "dport"), hook: str = "input") -> None:
    """That of a device's process, on any port. It must be the only process of its `GROUP`."""
    follow_devices(udp_ports(process.pid))
    drop(*({"sport": FROM_DEVICES, "dport": TO_DEVICES}[way] for way in ways), hook=hook)


def start_tunnel(cluster: Cluster, name: str = "a") -> subprocess.Popen[bytes]:
    return subprocess.Popen([cluster.binary, "tunnel", "--config", cluster.dir / f"tunnels/{name}.toml"])


def start_agent(cluster: Cluster, ids: Sequence[int]) -> tuple[subprocess.Popen[bytes], list[Plant]]:
    """`nordlicht agent`, with a SunSpec battery for each id. Returns it and the plants, which idle at 500 W."""
    plants, config = [Plant(500, refresh_s=0.05) for _ in ids], ""
    for id, plant in zip(ids, plants, strict=True):
        Inverter(plant, 5000 + id, [701, 702, 704, 713])
        (cluster.folder / f"{id}.json").write_text(cluster.cli("device-keys", str(id)))
        config += f'[[appliance]]\nkeys = "{id}.json"\ndelay_ms = 400\n'
        config += f'sunspec = {{ address = "127.0.0.1:{5000 + id}", poll_ms = 100 }}\n'
    (cluster.folder / "agent.toml").write_text(config)
    return subprocess.Popen([cluster.binary, "agent", "--config", cluster.folder / "agent.toml"], group=GROUP), plants


def beside_a_tunnel(stage: Stage) -> tuple[Deployment, subprocess.Popen[bytes], Plant]:
    """A cluster with a tunnel and 20 batteries, and an agent for device 20."""
    cluster, _ = stage.started([20, 1], appliances=batteries(20), tables=TUNNEL)
    cluster.order("default-limit", "--w-per-device", "10000")
    start_tunnel(cluster)
    agent, [plant] = start_agent(cluster, [20])
    return cluster, agent, plant


def way(cluster: Cluster, id: int) -> str:
    """`direct` or `tunnel`, or the device's state if it is not reporting."""
    device = cluster.get(f"/v1/devices/{id}")
    return str(device["connection"] if device["state"] == "reporting" else device["state"])
