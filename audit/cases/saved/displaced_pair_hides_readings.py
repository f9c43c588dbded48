"""Both gateways start before their disks are mounted. They must ack nothing until then, and lose nothing.

In the controls, the disks are never unmounted.
"""

from signal import SIGKILL, SIGTERM, Signals

from harness import Deployment, Fleet, within
from harness.disks import Disk
from harness.readings import lacking, total

from ..case import Stage, Wrong, case, need, verdict


@case
def displaced_pair_hides_readings(stage: Stage) -> Wrong | None:
    """They run when the disks are mounted, and change to those by themselves."""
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


def acks_without(disks: list[Disk], cluster: Deployment, fleet: Fleet) -> Wrong | None:
    """Restarts the gateways without these disks. The gateways must ack nothing, and the status must say why."""
    gateways = cluster.named("gateway")
    cluster.end_nodes(SIGTERM, *gateways)
    for disk in disks:
        disk.unmount()
    cluster.start_nodes(*gateways)
    if not disks:
        return None
    is_explained = within(10, lambda: all("use-this-disk" in cluster.waiting().get(it, "") for it in gateways))
    acked = fleet.acked_within(4)
    return verdict(is_explained and not acked, f"without the disks, {acked} devices got acks; {cluster.waiting()=}")


def play(stage: Stage, cluster: Deployment, stop: Signals | None) -> Wrong | None:
    gateways = cluster.named("gateway")
    disks = [Disk(cluster, name) for name in gateways]
    late = [] if stage.control else disks
    fleet = stage.start(cluster, 8)
    fleet.collect(10)
    if wrong := acks_without(late, cluster, fleet):
        return wrong
    if stop:
        cluster.end_nodes(stop, *gateways)
    for disk in late:
        disk.mount()
    cluster.start_nodes(*set(gateways) - set(cluster.running))
    fleet.collect(50)
    return hidden_readings(cluster, fleet)


def hidden_readings(cluster: Deployment, fleet: Fleet) -> Wrong | None:
    acked = {device: list(times) for device, times in fleet.saved.items()}
    within(10, lambda: not lacking(cluster, acked)[0])
    gone, losses = lacking(cluster, acked)[0], cluster.status()["losses"]
    return verdict(not gone and not losses, f"{gone} of {total(acked)} acked readings are in no page; {losses=}")
