"""What happens to a whole cluster, and what its operator does by the manual."""

import shutil
import subprocess
import time
from collections.abc import Callable, Collection
from signal import SIGTERM

from .deployment import PUBLIC, Deployment
from .fleet import Fleet
from .waiting import wait_for


def first_minute() -> int:
    """A setting of the wall clocks at which a period of 10 minutes has just begun."""
    return -60 - time.gmtime().tm_min % 10


def start_without(cluster: Deployment, *absent: str) -> None:
    cluster.start_nodes(*(name for name in cluster.nodes if name not in absent))


def stop_all(cluster: Deployment) -> None:
    cluster.end_nodes(SIGTERM, *cluster.running)


def power_cut(cluster: Deployment, fleet: Fleet, until_minute: int, absent: Collection[str] = ()) -> None:
    """Servers and devices are off until the wall clocks show that minute. After 11 minutes, all before it is sealed."""
    devices = list(fleet.devices)
    cluster.stop()
    fleet.switch_off(devices)
    cluster.set_wall_clocks(until_minute)
    start_without(cluster, *absent)
    fleet.switch_on(devices)
    fleet.collect(10)


def roll(cluster: Deployment, *roles: str) -> None:
    """Restarts these roles' nodes, each when the cluster can spare it."""
    for name in [name for role in roles for name in cluster.named(role)]:
        cluster.cli("status", "--wait", "60")
        cluster.end_nodes(SIGTERM, name)
        cluster.start_nodes(name)
        cluster.wait_until_healthy()
    cluster.cli("status", "--wait", "60")


def back_up(cluster: Deployment) -> bytes:
    (file := cluster.folder / "backup.log").unlink(missing_ok=True)
    subprocess.run([cluster.binary, "backup", "--data", cluster.home("coordinator:0") / "data", file], check=True)
    return file.read_bytes()


def put_back(cluster: Deployment, backup: bytes) -> None:
    for name in cluster.named("coordinator"):
        (data := cluster.home(name) / "data").mkdir(exist_ok=True)
        (data / "raft.log").write_bytes(backup)


def restore(cluster: Deployment, backup: bytes, absent: Collection[str] = ()) -> None:
    """After a crash, by the steps of backup.md, up to the start of the nodes."""
    cluster.stop()
    time.sleep(3)
    start_restored(cluster, backup, absent)


def restore_on_new_disks(cluster: Deployment, backup: bytes, absent: Collection[str] = ()) -> None:
    """After an orderly stop. Only the coordinators' disks are new."""
    stop_all(cluster)
    for name in cluster.named("coordinator"):
        shutil.rmtree(cluster.home(name) / "data", ignore_errors=True)
    start_restored(cluster, backup, absent)


def start_restored(cluster: Deployment, backup: bytes, absent: Collection[str] = ()) -> None:
    put_back(cluster, backup)
    start_without(cluster, *absent)
    wait_for("the restore", lambda: cluster.status()["restored_to"])


def edit(cluster: Deployment, change: Callable[[str], str]) -> None:
    """Changes the text of the cluster file, and runs `init`."""
    file = cluster.folder / "cluster.toml"
    file.write_text(change(file.read_text()))
    cluster.cli("init", str(file))
    cluster.described_by(file)


def describe(cluster: Deployment, *nodes: dict[str, str]) -> None:
    tables = ("[[node]]\n" + "".join(f'{key} = "{value}"\n' for key, value in node.items()) for node in nodes)
    edit(cluster, lambda text: text + "".join(tables))


def new_node(name: str, site: int, host: str) -> dict[str, str]:
    public = {"public": f"{host}:{13001 + int(host.split('.')[3])}"} if name.startswith(PUBLIC) else {}
    return {"id": name, "site": f"site-{site}", "peer": f"{host}:13000"} | public


def add_node(cluster: Deployment, name: str, site: int, host: str) -> None:
    describe(cluster, new_node(name, site, host))
    cluster.start_nodes(name)
    cluster.order("node", "add", name)
    cluster.wait_until_healthy()


def forget_node(cluster: Deployment, name: str) -> None:
    """The steps that follow `node remove`."""
    cluster.end_nodes(SIGTERM, *{name} & set(cluster.running))
    shutil.rmtree(cluster.home(name))
    edit(cluster, lambda text: "[[node]]".join(it for it in text.split("[[node]]") if f'"{name}"' not in it))
