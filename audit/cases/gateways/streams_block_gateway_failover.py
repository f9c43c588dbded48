"""Each of 60 regions gets a setpoint a second, the sites are 30 ms apart, and a gateway dies."""

import collections
import signal
import threading
import time

from harness import Deployment, within
from harness.api import call, ticket
from harness.delay_line import DelayLine
from harness.readings import pair

from ..case import Stage, Wrong, need, timed_case, verdict

REGIONS, DEVICES, ROUND_TRIP_S, PATIENCE_S = 60, 20, 0.03, 20


def move_sites_apart(cluster: Deployment) -> None:
    line = DelayLine(ROUND_TRIP_S / 2)
    for site in {node["site"] for node in cluster.nodes.values()}:
        own = {name for name, node in cluster.nodes.items() if node["site"] == site}
        line.between(cluster, own, cluster.nodes.keys() - own)


def stream(cluster: Deployment, region: int, began: float, statuses: list[int], done: threading.Event) -> None:
    """Once a second, and the regions take turns."""
    while not done.wait(1 - (time.monotonic() - began - region / REGIONS) % 1):
        statuses.append(call(cluster, f"/v1/regions/{region}/stream", {"mw": 0.001}, ticket(cluster))[0])


@timed_case
def streams_block_gateway_failover(stage: Stage) -> Wrong | None:
    """Its feeders must pass to their copies. The control has no streams."""
    cluster = Deployment.init(stage.binary, stage.folder, [DEVICES] + [1] * (REGIONS - 1), REGIONS)
    move_sites_apart(cluster)
    fleet = stage.start(cluster, DEVICES)
    statuses: list[int] = []
    began, done = time.monotonic(), threading.Event()
    for region in () if stage.control else range(REGIONS):
        threading.Thread(target=stream, args=(cluster, region, began, statuses, done), daemon=True).start()
    time.sleep(4)
    need(stage.control or statuses.count(200) > 2 * REGIONS, f"the streams got {collections.Counter(statuses)}")
    owner = pair(cluster)[0]
    cluster.end_nodes(signal.SIGKILL, owner)
    killed = time.monotonic()
    has_moved = within(PATIENCE_S, lambda: pair(cluster)[0] != owner)
    waited_s, acked = time.monotonic() - killed, fleet.acked_within(3)
    [state] = (it["state"] for it in cluster.get("/v1/nodes")["nodes"] if f"{it['role']}:{it['id']}" == owner)
    done.set()
    return verdict(
        has_moved and waited_s < 3 and acked == DEVICES,
        f"{waited_s:.1f} s after its death the feeder {'has' if has_moved else 'has not'} left {owner}, which is "
        f"`{state}`; {acked} of {DEVICES} devices get acks; the setpoints got {dict(collections.Counter(statuses))}",
    )
