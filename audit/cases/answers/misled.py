"""What the cases share in which a node starts behind a link that is slow in one direction."""

import time
from collections import Counter
from signal import SIGKILL

from harness import Deployment, Fleet
from harness.delay_line import DelayLine

from ..case import Stage, Wrong, need, verdict


def restart_misled(stage: Stage, cluster: Deployment, node: str, sends_slowly: bool) -> None:
    """What the node sends to the other servers, or else gets from them, takes 0.4 s. In the control it starts first."""
    line, others = DelayLine(0.4), [it for it in cluster.nodes if it != node]
    ends = ([node], others) if sends_slowly else (others, [node])
    cluster.end_nodes(SIGKILL, node)
    if not stage.control:
        line.between(cluster, *ends)
    cluster.start_nodes(node)
    time.sleep(5)
    if stage.control:
        line.between(cluster, *ends)
    time.sleep(10)


def judge_windows(cluster: Deployment, fleet: Fleet) -> Wrong | None:
    """For 30 s, holds the newest windows of aggregator 0 against what was acked before each request."""
    pages, sound, lacking, until = 0, 0, [], time.monotonic() + 30
    while time.monotonic() < until:
        time.sleep(0.07)
        with fleet.lock:
            acked = Counter(ms // 200 * 200 for times in fleet.saved.values() for ms in set(times[-40:]))
        end = max(acked) + 200
        try:
            page = cluster.get(f"/v1/regions/windows?from={end - 3000}&to={end}", cluster.apis["aggregator:0"])
        except OSError:
            continue
        unmarked = [acked[it["window_start"]] - it["revision"] for it in page["windows"] if not it["stale"]]
        pages, sound = pages + 1, sound + len(unmarked)
        lacking += [it for it in unmarked if it > 0]
    need(pages, "no page was given")
    said = f"of {sound} unmarked windows in {pages} pages, {len(lacking)} lacked {sum(lacking)} acked readings"
    return verdict(not lacking, said)
