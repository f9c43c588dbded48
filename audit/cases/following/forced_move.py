"""What a forced move leaves to followers and to `export --final`.

Feeder 0's two gateways are cut off from all other nodes for 20 s, and five of its devices are moved with `--force`.
Their acks are lost meanwhile, so they send those readings again. In the controls the gateways are not cut off.
"""

import time

from harness import Deployment, Fleet, wait_for, within
from harness.api import now_ms
from harness.follower import Follower, acked_until, compare, query, union
from harness.network import cut, heal
from harness.procedures import power_cut
from harness.readings import pair
from harness.tools import attempt, export

from ..case import Stage, Wrong, need, timed_case, verdict
from .common import HOUR_MS, MINUTE_MS, minutes_to, start

MOVED = range(5)


def started(stage: Stage, minute: int) -> tuple[Deployment, Fleet]:
    cluster = Deployment.init(stage.binary, stage.folder, [15, 4], 1, drill=True, sites={"gateway": [0, 1, 2, 0]})
    cluster.set_wall_clocks(minute)
    return cluster, start(cluster, range(10))


def begin_move(stage: Stage, cluster: Deployment, fleet: Fleet) -> None:
    """The moved devices reach no relay, and no device hears the cut-off gateways."""
    holders, relays = pair(cluster), {cluster.port(it) for it in cluster.named("relay")}
    fleet.delay_s = lambda device, port: None if port in relays and device in MOVED else 0
    if not stage.control:
        cut(cluster, holders, [it for it in cluster.nodes if it not in holders])
    cluster.cli("enrol", "--force", str(cluster.enrolment(f"{device},1,0,move" for device in MOVED)))
    fleet.muted = {cluster.port(it) for it in holders}


def move(stage: Stage, cluster: Deployment, fleet: Fleet) -> None:
    begin_move(stage, cluster, fleet)
    time.sleep(5)
    fleet.delay_s = lambda device, port: 0
    time.sleep(15)
    fleet.muted = set()
    if not stage.control:
        heal()
    fleet.collect(25)
    cluster.wait_until_healthy()
    time.sleep(5)


@timed_case
def forced_move_blocks_hour(stage: Stage) -> Wrong | None:
    """Two hours later, with every node up, followers must have passed that time, and the hour must be written."""
    cluster, fleet = started(stage, first := minutes_to(42, hours=-5))
    hour = now_ms(cluster) // HOUR_MS * HOUR_MS
    move(stage, cluster, fleet)
    end = now_ms(cluster)
    power_cut(cluster, fleet, first + 40)
    fleet.collect(75)
    power_cut(cluster, fleet, first + 150)
    wait_for("the history", lambda: cluster.pages("/v1/regions/windows?step=1min&", "windows", hour, hour + HOUR_MS))
    wait_for("two copies", lambda: not cluster.status()["one_copy"])
    followers = [Follower(cluster, kind, kind, "--from", end - 2 * MINUTE_MS) for kind in ("readings", "windows")]
    words = "export", "--final", "--out", stage.folder / "lake", "--from", hour, "--to", hour + HOUR_MS
    runs = [attempt(cluster, *words)]
    if runs[0].code == 2:
        runs.append(attempt(cluster, *words))
    have_passed = within(15, lambda: all(it.whole_until() >= end for it in followers))
    behind = [(now_ms(cluster) - it.whole_until()) // MINUTE_MS for it in followers]
    said = [it.log.read_text().splitlines()[-1:] for it in followers]
    evidence = f"exits {[it.code for it in runs]}: {runs[-1].said}; whole_until is {behind} minutes behind: {said}"
    return verdict(have_passed and runs[-1].code < 2, evidence)


def judge_rows(cluster: Deployment, fleet: Fleet, *followers: Follower) -> Wrong | None:
    """Each acked reading must have one row."""
    end = acked_until(cluster, fleet)
    time.sleep(10)
    within(20, lambda: not compare(union(followers), fleet.saved, end)[0])
    lacking = compare(union(followers), fleet.saved, end)[0]
    twice = query(f"select max(caveats) from {union(followers)} group by device, time having count(*) > 1")
    gaps = [gap for follower in followers for gap in follower.gaps()]
    evidence = f"{len(twice)} readings have two rows, and {lacking} have none, with the gaps {gaps}"
    return verdict(not twice and not lacking, evidence)


@timed_case
def follower_doubles_forced_move(stage: Stage) -> Wrong | None:
    """The new seats' readings reach the follower first."""
    cluster, fleet = started(stage, 0)
    follower = Follower(cluster, "readings", "--from", 0)
    follower.wait_for_rows()
    move(stage, cluster, fleet)
    return judge_rows(cluster, fleet, follower)


@timed_case
def shared_followers_double_forced_move(stage: Stage) -> Wrong | None:
    """One follower reads the old feeder, and another the new one."""
    cluster, fleet = started(stage, 0)
    fleet.switch_on([15])
    fleet.collect(5)
    followers = [Follower(cluster, f"share-{share}", "--from", 0, "--share", f"{share}/2") for share in (1, 2)]
    for follower in followers:
        follower.wait_for_rows()
    move(stage, cluster, fleet)
    return judge_rows(cluster, fleet, *followers)


@timed_case
def restarted_follower_doubles_forced_move(stage: Stage) -> Wrong | None:
    """The old seats' readings reach the follower first, and it restarts before the devices learn of their move."""
    cluster, fleet = started(stage, 0)
    follower = Follower(cluster, "readings", "--from", 0)
    follower.wait_for_rows()
    begin_move(stage, cluster, fleet)
    time.sleep(8)
    fleet.delay_s = lambda device, port: None if device in MOVED else 0
    if not stage.control:
        heal()
        first_ms = wait_for("the overstay", lambda: cluster.get("/v1/stock")["overstays"])[0]["from"]
        strays = f"from {follower.table()} where device = 0 and feeder = 0 and epoch_ms(time) > {first_ms + 2000}"
        wait_for("the old seats' rows", lambda: query(strays))
    follower.end()
    follower.start()
    fleet.delay_s = lambda device, port: 0
    time.sleep(15)
    fleet.muted = set()
    fleet.collect(25)
    return judge_rows(cluster, fleet, follower)


@timed_case
def energy_doubles_forced_move(stage: Stage) -> Wrong | None:
    """`export energy` must pay no time twice, and the open files must have each reading once."""
    cluster, fleet = started(stage, first := minutes_to(42, hours=-5))
    hour = now_ms(cluster) // HOUR_MS * HOUR_MS
    move(stage, cluster, fleet)
    power_cut(cluster, fleet, first + 150)
    wait_for("the history", lambda: cluster.pages("/v1/regions/windows?step=1min&", "windows", hour, hour + HOUR_MS))
    wait_for("two copies", lambda: not cluster.status()["one_copy"])
    lake, times = stage.folder / "lake", ("--from", hour, "--to", hour + HOUR_MS, "--allow-missing")
    written = attempt(cluster, "export", "--final", "--out", lake, *times)
    code, said, quarters = export(cluster, "energy", hour, hour + HOUR_MS, "--allow-missing")
    need(code == 0 and written.code < 2, (said, written.said))
    [(rows, distinct)] = query(f"select count(*), count(distinct (device, time)) from '{lake}/readings/**/*.parquet'")
    covered = sum(float(it["covered_s"]) for it in quarters)
    evidence = (
        f"{distinct} readings cover {distinct / 5} s; the files have {rows} rows, and energy pays {covered:.1f} s, "
        f"with the caveats '{quarters[-1]['caveats']}'"
    )
    return verdict(rows == distinct and round(covered * 5) == distinct, evidence)
