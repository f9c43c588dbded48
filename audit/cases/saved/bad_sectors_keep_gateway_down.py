"""Four segments of a gateway's log have a bad sector each. It must start all the same. The control has three."""

import time
from signal import SIGTERM

from harness import Deployment
from harness.disks import Disk

from ..case import Stage, Wrong, case, verdict


@case
def bad_sectors_keep_gateway_down(stage: Stage) -> Wrong | None:
    cluster = Deployment.init(stage.binary, stage.folder, [8], sites={"gateway": (0, 1)})
    disk = Disk(cluster, "gateway:0")
    fleet = stage.start(cluster, 8)
    for _ in range(3):  # Each start begins a segment, as do two minutes of running.
        cluster.end_nodes(SIGTERM, "gateway:0")
        cluster.start_nodes("gateway:0")
        cluster.wait_until_healthy()
        fleet.collect(15)
    cluster.end_nodes(SIGTERM, "gateway:0")
    segments = sorted(disk.path.glob("*.seg"))[: 3 if stage.control else 4]
    disk.spoil(segments)
    cluster.start_nodes("gateway:0")
    began = time.monotonic()
    while not (acked := fleet.acked_within(2)) and time.monotonic() - began < 150:
        pass
    tries = cluster.log_of("gateway:0").read_text().count("can't open the log")
    took = f"{time.monotonic() - began:.0f} s and {tries} failed tries to open the log"
    return verdict(acked > 0, f"with {len(segments)} bad sectors, {acked} of 8 devices get acks after {took}")
