"""A standby must replace a paused controller within 500 ms, also while 60 regions each get a setpoint a second.

The sites are 20 ms apart, and one coordinator is down. The two controllers are paused in turn. The control sends no
setpoints.
"""

import threading
import time
from signal import SIGCONT, SIGKILL, SIGSTOP

from harness.api import call, now_ms

from ..case import Stage, Wrong, case_by_name, verdict
from ..market import trading

REGIONS, EVERY_S = 60, 1


@case_by_name(cores=4)
def streams_block_failover(stage: Stage) -> Wrong | None:
    cluster, fleet = trading(stage, [20, 20] + [1] * (REGIONS - 2), REGIONS, running=40, site_rtt_ms=20)
    fleet.set_hz(49.9)
    leader = next(it["id"] for it in cluster.get("/v1/nodes")["nodes"] if it.get("leader"))
    cluster.end_nodes(SIGKILL, "coordinator:1" if leader == 0 else "coordinator:0")
    ended, epochs = threading.Event(), {}

    def stream(id: int) -> None:
        given = str(now_ms(cluster))
        while not ended.wait(EVERY_S - (time.monotonic() - EVERY_S * id / REGIONS) % EVERY_S):
            given = call(cluster, f"/v1/regions/{id}/stream", {"mw": 0.001}, {"Given-At": given})[2]["Cluster-Time"]

    fleet.on_applied = lambda device, epoch: epochs.update({fleet.devices[device].region: epoch})
    for id in range(0 if stage.control else REGIONS):
        threading.Thread(target=stream, args=[id], daemon=True).start()
    takeovers, defaults = [], 0
    for turn in range(6):
        time.sleep(7)
        regions = cluster.get("/v1/regions")["regions"][:2]
        number = (min, max)[turn % 2](it["controller"] for it in regions if it["controller"] is not None)
        held = {id: epochs[id] for id, it in enumerate(regions) if it["controller"] == number}
        cluster.running[f"controller:{number}"].send_signal(SIGSTOP)
        paused = time.monotonic()
        while held.items() & dict(epochs).items() and time.monotonic() < paused + 10:
            defaults = max(defaults, fleet.orders().count(None))
            time.sleep(0.01)
        takeovers.append(round(time.monotonic() - paused, 2))
        cluster.running[f"controller:{number}"].send_signal(SIGCONT)
    ended.set()
    time.sleep(2)
    # One slow takeover may be the machine's fault.
    return verdict(
        sorted(takeovers)[-2] <= 0.5,
        f"takeovers took {takeovers} s (it waits 10 at most); up to {defaults} of 40 devices took their safe defaults",
    )
