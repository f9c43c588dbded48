"""The gateways' logs have sound blocks of a later format, as after a later release. upgrading.md says that a node
refuses such a folder, and changes nothing in it. The control leaves the format as it is, and the gateways must serve
their readings.
"""

import time
from pathlib import Path
from signal import SIGTERM

from harness.readings import page

from ..case import Stage, Wrong, case, verdict


@case
def later_format_not_refused(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([10] * 3)
    acked = fleet.collect(20)
    fleet.switch_off(range(30))
    time.sleep(1)
    gateways = cluster.named("gateway")
    cluster.end_nodes(SIGTERM, *gateways)
    for file in cluster.dir.glob("nodes/gateway-*/data/*.seg"):
        log, at = bytearray(file.read_bytes()), 0
        while log[at : at + 3] == b"\xd7NB":  # The checksum covers only what follows it.
            log[at + 3] = log[at + 3] if stage.control else 9
            at += int.from_bytes(log[at + 8 : at + 12], "little")
        file.write_bytes(log)

    def files() -> set[tuple[Path, bytes]]:
        return {(it, it.read_bytes()) for it in cluster.dir.glob("nodes/gateway-*/data/readings*")}

    before = files()
    cluster.start_nodes(*gateways)
    time.sleep(10)
    refused, changed, losses = len(cluster.crashed()), {it for it, _ in before ^ files()}, cluster.status()["losses"]
    if stage.control:
        return verdict(
            len(page(cluster, 0, acked[0])["readings"]) == len(acked[0]) and not losses,
            f"status names {len(losses)} losses",
        )
    return verdict(
        refused == 3 and not changed,
        f"{refused} of 3 gateways refuse their folders; {len(changed)} files of the logs are new, changed or gone, "
        f"and status names {len(losses)} losses",
    )
