"""Both gateways ack readings before their disks are mounted, and are then restarted together."""

import time
from signal import SIGKILL, SIGTERM, Signals

from harness import Deployment, wait_for
from harness.disks import Disk
from harness.readings import lacking, total

from ..case import Stage, Wrong, case, need, verdict


@case
def displaced_pair_hides_readings(stage: Stage) -> Wrong | None:
    """The control restarts one at a time, as the runbook says."""
    return play(stage, deployed(stage), stop=None)


@case
def stop_before_mount_hides_readings(stage: Stage) -> Wrong | None:
    """They stop before the disks are mounted."""
    return play(stage, deployed(stage), stop=SIGTERM)


@case
def crash_before_mount_hides_readings(stage: Stage) -> Wrong | None:
    """They are killed instead, and each data folder is one level down on its disk."""
    cluster = deployed(stage)
    for config in (cluster.home(name) / "node.toml" for name in cluster.named("gateway")):
        need('data = "data"' in config.read_text(), "the data folder is where `init` puts it")
        config.write_text(config.read_text().replace('data = "data"', 'data = "data/gateway"'))
    return play(stage, cluster, stop=SIGKILL)


@case
def unnoted_mount_hides_readings(stage: Stage) -> Wrong | None:
    """They stop, and can't make a folder beside their mount points."""
    cluster = deployed(stage)
    for name in cluster.named("gateway"):
        (cluster.home(name) / "data.unmounted").touch()
    return play(stage, cluster, stop=SIGTERM)


def deployed(stage: Stage) -> Deployment:
    return Deployment.init(stage.binary, stage.folder, [8], sites={"gateway": (0, 1)})


def play(stage: Stage, cluster: Deployment, stop: Signals | None) -> Wrong | None:
    gateways = cluster.named("gateway")
    disks = [Disk(cluster, name) for name in gateways]
    fleet = stage.start(cluster, 8)
    fleet.collect(10)
    cluster.end_nodes(SIGTERM, *gateways)
    for disk in disks:
        disk.unmount()
    cluster.start_nodes(*gateways)
    fleet.collect(50)
    if stop and not stage.control:
        cluster.end_nodes(stop, *gateways)
    for disk in disks:
        disk.mount()
    acked = {device: list(times) for device, times in fleet.saved.items()}
    for names in [[name] for name in gateways] if stage.control else [gateways]:
        cluster.end_nodes(SIGTERM, *set(names) & set(cluster.running))
        cluster.start_nodes(*names)
        fleet.collect(25)
        wait_for("two copies", lambda: not cluster.status()["one_copy"])
    time.sleep(5)
    gone, unmarked = lacking(cluster, acked)
    assert not unmarked, f"{unmarked} acked readings are missing from pages that are not stale"
    return verdict(not gone, f"{gone} of {total(acked)} acked readings are only in folders that the mounts hide")
