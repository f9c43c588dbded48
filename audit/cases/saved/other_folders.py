"""Nodes return on other data folders. They rejoin unasked only if the cluster can spare the former ones."""

from signal import SIGKILL, SIGTERM

from harness import Deployment, wait_for, within
from harness.disks import Disk
from harness.readings import pair
from harness.tools import attempt

from ..case import Stage, Wrong, case, verdict
from .displaced_pair_hides_readings import hidden_readings


@case
def site_on_new_disks_waits(stage: Stage) -> Wrong | None:
    """A site of two gateways and an aggregator returns with empty disks. In the control, it keeps its disks."""
    cluster, fleet = stage.started([2] * 4, sites={"gateway": (0, 0, 1, 2)})
    site = [name for name, node in cluster.nodes.items() if node["site"] == "site-0"]
    fleet.collect(15)
    cluster.end_nodes(SIGKILL, *site)
    for name in [] if stage.control else site:
        cluster.wipe(name, unasked=True)
    fleet.collect(15)
    cluster.start_nodes(*site)
    if not within(60, lambda: cluster.cli("status", "--wait", "5")):
        return Wrong(f"the site has not rejoined; {cluster.waiting()=}")
    return hidden_readings(cluster, fleet)


@case
def last_copy_is_given_up_unasked(stage: Stage) -> Wrong | None:
    """A gateway returns with an empty disk while its partner is down. It must wait for the operator's file.

    In the control the file is there from the start.
    """
    cluster, fleet = stage.started([8])
    emptied, partner = pair(cluster)
    cluster.end_nodes(SIGKILL, emptied, partner)
    cluster.wipe(emptied, unasked=not stage.control)
    cluster.start_nodes(emptied)
    if not stage.control:
        advice = f"WAITING: {emptied} runs on another data folder"
        if not within(10, lambda: advice in cluster.cli("status") and partner in cluster.waiting()[emptied]):
            return Wrong(f"the status doesn't say that {emptied} waits for {partner}")
        cluster.use_disk(emptied)
    fleet.collect(15)
    is_used_up = within(10, lambda: not (cluster.home(emptied) / "data/use-this-disk").exists())
    return verdict(is_used_up, "the operator's file is still there, and would choose this folder again")


@case
def spared_gateway_stays_off_its_disk(stage: Stage) -> Wrong | None:
    """One gateway of two starts without its disk, and serves. It must move to the disk once that is mounted.

    In the control the disk is never unmounted.
    """
    cluster = Deployment.init(stage.binary, stage.folder, [8], sites={"gateway": (0, 1)})
    disk = Disk(cluster, "gateway:0")
    fleet = stage.start(cluster, 8)
    cluster.end_nodes(SIGTERM, "gateway:0")
    if not stage.control:
        disk.unmount()
    cluster.start_nodes("gateway:0")
    fleet.collect(40)
    if not stage.control:
        disk.mount()

    def logged() -> int:
        return sum(segment.stat().st_size for segment in disk.path.glob("*.seg"))

    before = logged()
    if not within(30, lambda: logged() > before):
        return Wrong("the gateway saves nothing on its disk")
    fleet.collect(25)
    return hidden_readings(cluster, fleet)


@case
def aggregators_mounted_late_hide_history(stage: Stage) -> Wrong | None:
    """Both aggregators start without their disks. They must say so, and write no history that the mounts would hide.

    In the control the disks are never unmounted.
    """
    cluster = Deployment.init(stage.binary, stage.folder, [4])
    aggregators = cluster.named("aggregator")
    disks = [Disk(cluster, name) for name in aggregators]
    late = [] if stage.control else disks
    fleet = stage.start(cluster, 4)
    cluster.end_nodes(SIGTERM, *aggregators)
    for disk in late:
        disk.unmount()
    cluster.start_nodes(*aggregators)
    fleet.collect(25)
    if late:
        said = attempt(cluster, "status")[1]
        history = [file.name for disk in late for file in disk.path.glob("*.windows")]
        if history or "use-this-disk" not in said:
            return Wrong(f"the bare mount points have {history}, and `status` says {said}")
    for disk in late:
        disk.mount()
    wait_for("a status", cluster.status)
    return verdict(within(60, lambda: cluster.cli("status", "--wait", "5")), "the aggregators have not caught up")
