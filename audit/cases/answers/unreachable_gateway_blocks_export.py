"""The aggregators lose their links to the one gateway that has none of a feeder's readings.

Both copies stay in reach, so an export of that feeder's readings must succeed.
"""

import time

from harness.api import now_ms
from harness.network import drop
from harness.tools import attempt

from ..case import Stage, Wrong, case, need, verdict


@case
def unreachable_gateway_blocks_export(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([20])
    time.sleep(5)
    end = now_ms(cluster)
    time.sleep(2)
    words = ["export", "readings", "--feeder", 0, "--from", "-1h", "--to", end, "--out", stage.folder / "readings.csv"]
    code, said = attempt(cluster, *words)
    need(code == 0, said)
    holders = [cluster.get("/v1/placement")["feeders"][0][it] for it in ("owner", "copy")]
    [idle] = {0, 1, 2} - set(holders)
    if not stage.control:
        ends = [(cluster.host(name), cluster.host(f"gateway:{idle}")) for name in cluster.named("aggregator")]
        drop(*(f"ip saddr {a} ip daddr {b}" for pair in ends for a, b in (pair, pair[::-1])))
    time.sleep(5)
    began = time.monotonic()
    code, said = attempt(cluster, *words)
    return verdict(
        code == 0,
        f"gateways {holders} have the readings; the export exits {code} after {time.monotonic() - began:.0f} s: {said}",
    )
