"""A reading must count once, also if its device was moved with --force.

Feeder 0's two gateways are cut off from all other nodes, and five of its devices are moved to feeder 1. Five others are
off. From then on the devices hear those two gateways no more, so they send their unacked readings again.
In the control the gateways are not cut off.
"""

import time
from collections import Counter

from harness import Fleet
from harness.api import now_ms
from harness.network import cut, heal
from harness.readings import pair
from harness.tools import export

from ..case import Stage, Wrong, case, need, verdict
from .metered import started

SIZES, MOVED, RUNNING = [15, 10], range(5), [*range(10), *range(15, 25)]


@case
def forced_move_counts_twice(stage: Stage) -> Wrong | None:
    cluster = started(stage, SIZES, {"gateway": [0, 1, 2, 0]})
    fleet = Fleet(cluster)
    fleet.switch_on(RUNNING)
    fleet.wait_until_steady()
    holders, start = pair(cluster), now_ms(cluster) // 1000 * 1000
    relays = {cluster.port(it) for it in cluster.named("relay")}
    # The devices lie in the gateways' part of the network, and reach no relay meanwhile.
    fleet.delay_s = lambda device, port: None if port in relays and device in MOVED else 0
    if not stage.control:
        cut(cluster, holders, [it for it in cluster.nodes if it not in holders])
    cluster.cli("enrol", "--force", str(cluster.enrolment(f"{device},1,0,move" for device in MOVED)))
    fleet.muted = {cluster.port(it) for it in holders}
    time.sleep(5)
    fleet.delay_s = lambda device, port: 0
    time.sleep(15)
    fleet.muted = set()
    if not stage.control:
        heal()
    fleet.collect(25)
    cluster.wait_until_healthy()
    time.sleep(5)
    end = now_ms(cluster) // 1000 * 1000 - 3000
    code, said, rows = export(cluster, "readings", start, end, "--allow-missing")
    need(code == 0, said)
    twice = sum(count > 1 for count in Counter((it["device"], it["time"]) for it in rows).values())
    windows = cluster.pages("/v1/regions/windows?", "windows", start, end)
    beyond = sum(it["revision"] > len(RUNNING) and not it["stale"] for it in windows)
    said = f"the export has {twice} readings twice, and {beyond} unmarked windows count more than the running devices"
    return verdict(not twice and not beyond, said)
