"""An aggregator gets no datagrams from the coordinators, but their streams, while a feeder is enrolled and its time is
sealed. The other aggregator is down. Afterwards, no final window of the region may lack that feeder's acked
readings. It takes 13 minutes. The control drops no datagram.
"""

import time
from signal import SIGTERM

from harness.network import drop, heal
from harness.readings import span, windows

from ..case import NoVerdict, Stage, Wrong, long_case, verdict


@long_case
def final_without_new_feeder(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([2], drill=True)
    coordinators = ", ".join(map(cluster.host, cluster.named("coordinator")))
    if not stage.control:
        drop(f"ip saddr {{ {coordinators} }} ip daddr {cluster.host('aggregator:1')} meta l4proto udp")
    cluster.enrol_rows(f"{device},1,0,enrol" for device in range(100, 104))
    fleet.switch_on(range(100, 104))
    fleet.collect(50)
    start, end = span(acked := fleet.collect(25))
    wanted = sum(start <= at < end for times in acked.values() for at in times)
    cluster.end_nodes(SIGTERM, "aggregator:0")
    time.sleep(665)
    for name in ("gateway:0", "gateway:2"):  # A restart has the time sealed at once, and not up to 17 minutes later.
        cluster.end_nodes(SIGTERM, name)
        cluster.start_nodes(name)
        time.sleep(5)
    time.sleep(45)
    if not stage.control:
        heal()
    counts, began = [], time.monotonic()
    while (at := time.monotonic() - began) < 40:
        time.sleep(0.05)
        try:
            found = windows(cluster, start, end, "regions", cluster.apis["aggregator:1"])
        except OSError:
            continue
        if found and all(it["final"] and not it["stale"] for it in found):
            counts.append((sum(it["revision"] for it in found), round(at, 1)))
    if not counts:
        raise NoVerdict("the windows are not final")
    seen = ", then ".join(f"{count} until {at} s" for count, at in dict(counts).items())
    return verdict(
        set(dict(counts)) == {wanted}, f"{wanted} readings were acked; after the fault, the final windows count {seen}"
    )
