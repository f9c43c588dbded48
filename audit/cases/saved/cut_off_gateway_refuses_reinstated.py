"""No reading of an enrolled device is refused as `not_enrolled`."""

import time
from typing import Any

from ..case import NoVerdict, Stage, Wrong, case


@case
def cut_off_gateway_refuses_reinstated(stage: Stage) -> Wrong | None:
    """20 running devices are revoked. Their gateway is cut off from the other nodes, and they are reinstated."""
    cluster, fleet = stage.started([21, 10, 10])
    ids, refused = list(range(20)), list[int]()

    def report(event: str, **facts: Any) -> None:
        if event == "acked" and facts["verdict"] == "not_enrolled":
            refused.append(facts["time"])

    for id in ids:
        fleet.devices[id].report = report
    cluster.enrol_rows(f"{id},,,revoke" for id in ids)
    time.sleep(6)
    if not stage.control:
        owner = f"gateway:{cluster.get('/v1/devices/20')['gateway']}"
        host, others = cluster.host(owner), ", ".join(cluster.host(it) for it in cluster.nodes if it != owner)
        stage.drop(f"ip saddr {host} ip daddr {{ {others} }}", f"ip saddr {{ {others} }} ip daddr {host}")
    time.sleep(3)
    since_ms = cluster.enrol(ids, 0, 0, "reinstate")
    time.sleep(7)
    if not refused:
        raise NoVerdict("no reading of a revoked device was refused")
    valid = [it - since_ms for it in refused if it >= since_ms]
    if not valid:
        return None
    return Wrong(f"{len(valid)} readings of up to {max(valid)} ms into the new enrolment were refused", len(valid))
