"""A feeder's owner is restarted in good order, so two gateways take its readings for a moment.

A window that is asked for after an ack must count that reading, or be stale. The control restarts nothing.
"""

import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from signal import SIGTERM

from harness.api import call
from harness.readings import pair

from ..case import Stage, Wrong, case, need, verdict

ROUNDS, CLIENTS = 6, 4


@case
def handover_leaves_window_short(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([30])
    done = threading.Event()
    short: dict[int, tuple[int, int]] = {}

    def keep_asking(pause_s: float) -> int:
        checked = 0
        while not done.wait(pause_s):
            with fleet.lock:
                acked = Counter(ms // 200 * 200 for times in fleet.saved.values() for ms in set(times[-20:]))
            found = call(cluster, "/v1/feeders/windows?from=-2s")[1].get("windows", [])
            sure = {it["window_start"]: it["revision"] for it in found if not it["stale"]}
            short.update({at: (count, acked[at]) for at, count in sure.items() if count < acked[at]})
            checked += len(sure)
        return checked

    with ThreadPoolExecutor(CLIENTS) as pool:
        checked = pool.map(keep_asking, [0.025 * client for client in range(CLIENTS)])
        try:
            for _ in range(ROUNDS):
                owner = [] if stage.control else pair(cluster)[:1]
                cluster.end_nodes(SIGTERM, *owner)
                time.sleep(2)
                cluster.start_nodes(*owner)
                time.sleep(5)
                if short:
                    break
        finally:
            done.set()
    need(sum(checked), "every window was stale")
    return verdict(not short, f"{len(short)} unmarked windows lack acked readings; counted and acked: {short}")
