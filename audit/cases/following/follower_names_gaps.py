"""While a follower is away, readings are lost or deleted. It must name each that it has no row of."""

from signal import SIGTERM

from harness import Deployment, Fleet, wait_for
from harness.follower import Follower, acked_until, query, union
from harness.procedures import power_cut
from harness.readings import pair

from ..case import Stage, Wrong, case, need, verdict


def left_behind(cluster: Deployment, fleet: Fleet) -> tuple[list[Follower], int]:
    """Followers of readings and windows that have stopped, and a time before which the devices have had all acks."""
    followers = [Follower(cluster, what, what, "--from", 0) for what in ("readings", "windows")]
    for follower in followers:
        follower.wait_for_rows()
        follower.end(SIGTERM)
    fleet.collect(30)
    return followers, acked_until(cluster, fleet)


def go_on(followers: list[Follower], end: int) -> None:
    for follower in followers:
        follower.start()
    wait_for("the followers to close that time", lambda: all(it.whole_until() >= end for it in followers), 200)


def unnamed(follower: Follower, fleet: Fleet, cause: str, end: int) -> tuple[int, int]:
    """How many acked readings have no row, and how many of those lie in no gap of that cause."""
    rows, gaps = set(query(f"select device, epoch_ms(time) from {union([follower])}")), follower.gaps()
    lacking = [(id, time) for id, times in fleet.saved.items() for time in times if time < end]
    lacking = [it for it in lacking if it not in rows]
    named = [
        any(
            start <= time < until and why == cause and fleet.devices[id].feeder in ids
            for start, until, why, ids in gaps
        )
        for id, time in lacking
    ]
    return len(lacking), named.count(False)


@case
def follower_names_lost_readings(stage: Stage) -> Wrong | None:
    """Both gateways of a feeder lose their disks."""
    cluster, fleet = stage.started([4, 4, 4], drill=True)
    followers, end = left_behind(cluster, fleet)
    holders = pair(cluster, 0)
    cluster.stop()
    for name in holders:
        cluster.wipe(name)
    power_cut(cluster, fleet, -47)
    go_on(followers, end)
    (lacking, silent), named = unnamed(followers[0], fleet, "lost", end), followers[1].gaps()
    need(lacking, "nothing was lost")
    is_told = "may be missing" in followers[0].log.read_text() and any(why == "lost" for _, _, why, _ in named)
    return verdict(not silent and is_told, f"{silent} of {lacking} lost readings lie in no gap; of windows: {named}")


@case
def follower_names_expired_readings(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([4, 4], drill=True, tables="[retention]\nreadings_bytes = 1000\n")
    followers, end = left_behind(cluster, fleet)
    power_cut(cluster, fleet, -47)
    wait_for("the deletion", lambda: cluster.get("/v1/stock")["deleted_until"] >= end, 200)
    go_on(followers[:1], end)
    lacking, silent = unnamed(followers[0], fleet, "expired", end)
    need(lacking, "nothing was deleted")
    return verdict(not silent, f"{silent} of {lacking} deleted readings lie in no gap")
