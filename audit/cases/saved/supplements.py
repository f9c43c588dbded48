"""A gateway that brings back readings whose sealed files are lost."""

import time
from pathlib import Path
from signal import SIGSTOP

from harness import Deployment, Fleet, wait_for
from harness.procedures import power_cut, start_without
from harness.readings import Acked, final_count, lacking, pair, sealed, span

from ..case import Stage


def lost_then_supplemented(stage: Stage) -> tuple[Deployment, Fleet, Acked, tuple[int, int], int, dict[Path, bytes]]:
    """Final windows lose both copies of their files. A removed gateway then returns with all their readings.

    Outside the control, its log also has a last commit that was never acked. Returns, last, the windows' time,
    what they counted, and the lost files.
    """
    cluster, fleet = stage.started([8], drill=True)
    has_extra = not stage.control
    owner, copy = pair(cluster)
    acked = fleet.collect(25)
    if has_extra:
        # The coordinators too, or a new copy might save a commit that the power cut takes from the owner.
        for name in [*cluster.named("coordinator"), copy]:
            cluster.running[name].send_signal(SIGSTOP)
    else:
        fleet.delay_s = lambda device, port: None
    time.sleep(0.48 if has_extra else 2)
    cluster.stop()
    fleet.delay_s = lambda device, port: 0
    power_cut(cluster, fleet, -48, absent=[owner])
    fleet.collect(40)
    cluster.order("node", "remove", owner, "--force")
    times = span(acked)[0], span(acked)[1] + 1000
    counted = wait_for("final windows", lambda: final_count(cluster, *times))
    wait_for("two copies", lambda: not cluster.status()["one_copy"])
    fleet.collect(50)
    cluster.stop()
    files = {file: file.read_bytes() for file in sealed(cluster)}
    for file in files:
        file.unlink()
    start_without(cluster, owner)
    wait_for("the loss", lambda: cluster.status()["losses"])
    cluster.start_nodes(owner)
    cluster.order("node", "add", owner)
    wait_for("the supplement", lambda: sealed(cluster) and not lacking(cluster, acked)[0])
    fleet.collect(100)
    return cluster, fleet, acked, times, counted, files
