"""Followers run under load while a feeder is offline for 60 s, a device moves, and nodes and followers are killed.

Two share the readings, and one has the windows. Their rows must equal the devices' own record of acks while all is
within the horizon, so by the live path alone. After a power cut that seals it all, they must equal the final windows.
A fourth is away all the while, until the logs are trimmed, and must get the same rows from the sealed files.
"""

import random
import time
from signal import SIGKILL, SIGTERM

from harness import Deployment, Fleet, wait_for, within
from harness.api import now_ms
from harness.follower import Follower, acked_until, compare, query, union
from harness.procedures import power_cut
from harness.readings import pair
from harness.tools import attempt

from ..case import Stage, Wrong, long_case, need, verdict

LOAD = """seed = 3
duration_s = 1
cluster = { gateways = 3, aggregators = 2, controllers = 2, relays = 2, coordinators = 3 }
fleet = { devices = 2_000, feeders = 6, regions = 2 }
"""
OFFLINE, ONLINE, NEW = 6, 7, 8
DEVICES = {OFFLINE: list(range(5000, 5008)), ONLINE: list(range(5008, 5016))}
MOVED, OUTAGE_S = 5008, 60
SUMS = "feeder, window_start, revision, watt_eighths, frequency_sum_mhz"


@long_case
def follower_under_faults(stage: Stage) -> Wrong | None:
    cluster = Deployment.founded(stage.binary, stage.folder, LOAD)
    cluster.start()
    cluster.start_fleet()
    cluster.wait_until_healthy()
    start = wait_for("the time", lambda: now_ms(cluster)) // 200 * 200
    shares = [Follower(cluster, f"share-{it}", "--share", f"{it}/2", "--from", start) for it in (1, 2)]
    windows = Follower(cluster, "windows", "windows", "--from", start)
    cluster.enrol_rows(f"{id},{feeder},{feeder % 2},enrol" for feeder, ids in DEVICES.items() for id in ids)
    fleet = Fleet(cluster)
    fleet.switch_on(DEVICES[OFFLINE] + DEVICES[ONLINE])
    fleet.collect(10)
    (away := Follower(cluster, "away", "--from", start)).wait_for_rows()
    away.end(SIGTERM)
    if not stage.control:
        strike(cluster, fleet, [*shares, windows])

    end = acked_until(cluster, fleet)
    within(90, lambda: compare(union(shares), fleet.saved, end)[0] == 0)
    if (found := compare(union(shares), fleet.saved, end)) != (0, 0):
        return Wrong(f"{found[0]} acked readings have no row, and {found[1]} rows repeat one or were never acked")
    feeders = query(f"select distinct feeder from {union(shares)} where device = {MOVED} order by 1")
    need(stage.control or feeders == [(ONLINE,), (NEW,)], f"the moved device has readings on {feeders}")
    if not within(90, lambda: differing(shares, newest(windows), start, end) == 0):
        return Wrong(f"{differing(shares, newest(windows), start, end)} live windows differ from their readings")
    return compare_with_final_windows(cluster, fleet, (shares, windows, away), (start, end))


def strike(cluster: Deployment, fleet: Fleet, followers: list[Follower]) -> None:
    def restart(name: str, is_wiped: bool = False) -> None:
        cluster.end_nodes(SIGKILL, name)
        kill_followers(4)
        if is_wiped:
            cluster.wipe(name)
        cluster.start_nodes(name)
        kill_followers(2)
        cluster.wait_until_healthy()

    def kill_followers(seconds: float) -> None:
        until = time.monotonic() + seconds
        while time.monotonic() < until:
            time.sleep(chance.uniform(0, 2))
            (follower := chance.choice(followers)).end()
            follower.start()

    chance, back_at = random.Random(1), time.monotonic() + OUTAGE_S
    fleet.delay_s = lambda device, port: None if device in DEVICES[OFFLINE] else 0
    restart(pair(cluster, ONLINE)[0])
    restart("aggregator:0")
    cluster.enrol_rows([f"{MOVED},{NEW},0,move"])
    restart(pair(cluster, ONLINE)[1], is_wiped=True)
    restart("aggregator:1")
    time.sleep(max(0, back_at - time.monotonic()))
    need(all(len(fleet.devices[id].unacked) > OUTAGE_S for id in DEVICES[OFFLINE]), "there is no backlog")
    owner, acks = pair(cluster, OFFLINE)[0], len(fleet.saved[DEVICES[OFFLINE][0]])
    fleet.delay_s = lambda device, port: 0
    wait_for("the backlog's first acks", lambda: len(fleet.saved[DEVICES[OFFLINE][0]]) > acks)
    restart(owner)


def newest(windows: Follower) -> str:
    """As the manual has it."""
    return f"""(from {union([windows])} qualify row_number()
                over (partition by feeder, window_start order by final desc, revision desc, stale) = 1)"""


def differing(shares: list[Follower], windows: str, start: int, end: int) -> int:
    """How many of these windows are not the sums of the followers' readings."""
    counted = f"""select feeder, window_start, count(*), sum(power_w * interval_ms // 25), sum(frequency_mhz)
                  from {union(shares)} where not late group by all"""
    published = f"select {SUMS} from {windows} where revision > 0"
    odd = f"(({counted}) except ({published})) union all (({published}) except ({counted}))"
    return int(query(f"select count(*) from ({odd}) where epoch_ms(window_start) between {start} and {end - 1}")[0][0])


def trimmed_until(cluster: Deployment, gateway: str) -> int:
    marks = [it for kind in ("trimmed", "deleted") for it in cluster.home(gateway).glob(f"data/readings-*.{kind}")]
    return max((int(mark.stem.split("-")[2]) * 200 for mark in marks), default=0)


def compare_with_final_windows(
    cluster: Deployment, fleet: Fleet, followers: tuple[list[Follower], Follower, Follower], times: tuple[int, int]
) -> Wrong | None:
    (shares, windows, away), (start, end), file = followers, times, cluster.folder / "final.parquet"
    power_cut(cluster, fleet, 13)
    wait_for("trimmed logs", lambda: all(trimmed_until(cluster, it) >= end for it in cluster.named("gateway")), 300)
    away.start()
    everyone = [*shares, windows, away]
    wait_for("the followers to close that time", lambda: all(it.whole_until() >= end for it in everyone), 300)
    code, said = attempt(cluster, "export", "windows", "--from", start, "--to", end, "--out", file)
    need(code == 0 and query(f"select bool_and(final) from '{file}'")[0][0], f"the windows are not final: {said}")
    own = f"select {SUMS}, final from {newest(windows)} where epoch_ms(window_start) < {end}"
    rows = query(f"select count(*), count(distinct (device, time)) from {union(shares)}")[0]
    revisions = query(f"select count(*), count(distinct ({SUMS}, stale, final)) from {union([windows])}")[0]
    faults = {
        "windows differ from the readings": differing(shares, f"'{file}'", start, end),
        "differ from those read from sealed files": differing([away], f"'{file}'", start, end),
        "final windows were not delivered": len(query(f"select {SUMS}, final from '{file}' except {own}")),
        "rows are repeated": rows[0] - rows[1] + revisions[0] - revisions[1],
        "rows are missing or not acked": sum(compare(union(shares), fleet.saved, end)),
        "rows from sealed files are": sum(compare(union([away]), fleet.saved, end)),
        "gaps are named": sum(len(it.gaps()) for it in everyone),
        "followers fail to stop": sum(it.end(SIGTERM) not in (0, -SIGTERM) for it in everyone),
    }
    said = ", ".join(f"{count} {what}" for what, count in faults.items())
    return verdict(not any(faults.values()), f"of {rows[0]} readings and {revisions[0]} revisions, {said}")
