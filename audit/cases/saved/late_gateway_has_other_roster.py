"""Device 100 is enrolled after a backup. At the restore, only one gateway has its disk still, and so its roster."""

from signal import SIGTERM

from harness import Deployment, Fleet, wait_for
from harness.procedures import back_up, restore
from harness.readings import Acked, pair, span
from harness.tools import attempt, export

from ..case import Stage, Wrong, case, need, verdict
from ..tools.undone_seats import judge_export, run_first, takes_second


@case
def single_gateway_forges_roster(stage: Stage) -> Wrong | None:
    """Its roster must need --force, and then give device 100 its readings. The control keeps all disks."""
    cluster, _, backup, acked, survivor = with_one_disk(stage)
    restore(cluster, backup)
    if not stage.control:
        wait_for("the advice", lambda: f"only {survivor}" in cluster.cli("status"))
        if (done := attempt(cluster, "resume", seconds=25)).code == 0:
            return verdict(False, f"an unforced resume gets: {done.said}")
    cluster.order("resume", "--force")
    need(takes_second(cluster), "device 200 is refused")
    return judge_export(cluster, acked)


@case
def late_gateway_has_other_roster(stage: Stage) -> Wrong | None:
    """The operator gives that disk up too, and enrols device 200, which gets the seat. Then the disk turns up.

    The gateway must be refused, so that no export gives the readings to device 200. In the control no disk is lost.
    """
    cluster, fleet, backup, acked, survivor = with_one_disk(stage)
    data, aside = cluster.home(survivor) / "data", stage.folder / "aside"
    if not stage.control:
        data.rename(aside)
        data.mkdir()
        cluster.wipe(survivor)
    restore(cluster, backup)
    cluster.order("resume")
    need(takes_second(cluster), "device 200 is refused")
    if stage.control:
        return judge_export(cluster, acked)
    fleet.collect(10)
    cluster.end_nodes(SIGTERM, survivor)
    data.rename(stage.folder / "new")
    aside.rename(data)
    (data / "use-this-disk").touch()
    cluster.start_nodes(survivor)
    fleet.collect(75)
    status, rows = cluster.status(), export(cluster, "readings", *span(acked), "--allow-missing")[2]
    wrong, refused = sum(it["device"] == "200" for it in rows), status.get("foreign_rosters")
    return verdict(
        not wrong and refused == [survivor] and status["losses"],
        f"device 200 has {wrong} readings, {refused} are refused, and {len(status['losses'])} losses are named",
    )


def with_one_disk(stage: Stage) -> tuple[Deployment, Fleet, bytes, Acked, str]:
    cluster, fleet = stage.started([4], sites={"gateway": (0, 1, 2)})
    backup = back_up(cluster)
    acked, survivor = run_first(cluster, fleet), pair(cluster)[0]
    # Aggregators save a window within 12 s. An export then knows what it lacks, and asks every gateway that runs.
    fleet.collect(65)
    cluster.stop()
    for name in [] if stage.control else set(cluster.named("gateway")) - {survivor}:
        cluster.wipe(name)
    return cluster, fleet, backup, acked, survivor
