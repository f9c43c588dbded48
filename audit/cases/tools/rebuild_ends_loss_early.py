"""A rebuilt cluster names all that had not reached the archive."""

from harness.object_store import ObjectStore

from ..case import Stage, Wrong, case
from ..last_copies import power_cut
from .archived import start_archiving, wait_until_archived


@case
def rebuild_ends_loss_early(stage: Stage) -> Wrong | None:
    """The machine that runs `rebuild` is two minutes behind the servers. The last readings must be in the loss."""
    store, devices = ObjectStore(), range(4)
    cluster, fleet = start_archiving(stage, store, devices)
    power_cut(cluster, fleet, 0 if stage.control else 2)
    wait_until_archived(cluster, store)
    times = fleet.collect(15)[0]
    fleet.collect(5)
    cluster.stop()
    fleet.switch_off(devices)
    for name in cluster.nodes:
        cluster.wipe(name, unasked=True)
    cluster.cli("rebuild")
    cluster.start()
    fleet.switch_on(devices)
    fleet.collect(10)
    cluster.order("resume")
    fleet.collect(15)
    page = cluster.get(f"/v1/devices/0/readings?from={min(times)}&to={max(times) + 1}")
    named = [range(*it) for loss in cluster.status()["losses"] for it in loss["ranges"]]
    unnamed = [time for time in times if not any(time in it for it in named)]
    if unnamed or not page["stale"]:
        return Wrong(f"{len(unnamed)} acked readings are gone and in no loss, and their page is {page}")
    return None
