"""A removal waits, since the gateway's neighbour in its site has no room for its sealed files.

The gateway then restarts. The removal must go on waiting, so that the readings outlive the other site. In the control
the gateway doesn't restart.
"""

import shutil
import subprocess
import time
from signal import SIGKILL, SIGTERM

from harness import wait_for
from harness.procedures import power_cut
from harness.readings import final_count, lacking, sealed, span, total
from harness.tools import begin, outcome

from ..case import NoVerdict, Stage, Wrong, case, verdict


@case
def restarted_drainer_leaves_copies_in_one_site(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([4, 4], sites={"gateway": (0, 0, 1, 1)}, drill=True)
    acked = fleet.collect(50)
    power_cut(cluster, fleet, -48)
    wait_for("final windows", lambda: final_count(cluster, *span(acked)))
    neighbour, leaving = sorted(["gateway:0", "gateway:1"], key=lambda it: len(sealed(cluster, it)))

    # The neighbour's disk is 96% full: it has room for its log, but takes no more files.
    data, moved = cluster.home(neighbour) / "data", cluster.folder / "moved"
    cluster.end_nodes(SIGTERM, neighbour)
    data.rename(moved)
    data.mkdir()
    subprocess.run(f"mount -t tmpfs -o size=200m tmpfs {data} && cp -a {moved}/. {data}", shell=True, check=True)
    (data / "filler").write_bytes(bytes(shutil.disk_usage(data).free - 8_000_000))
    cluster.start_nodes(neighbour)
    fleet.collect(50)
    cluster.wait_until_healthy()

    removal = begin(cluster, "node", "remove", leaving)
    time.sleep(25)
    if removal.poll() is not None:
        raise NoVerdict(f"the removal didn't wait: {outcome(removal, 1)}")
    if not stage.control:
        cluster.end_nodes(SIGTERM, leaving)
        time.sleep(3)
        cluster.start_nodes(leaving)
    if is_removed := outcome(removal, 15)[0] == 0:
        cluster.end_nodes(SIGTERM, leaving)
        cluster.wipe(leaving)
    time.sleep(10)
    cluster.end_nodes(SIGKILL, "gateway:2", "gateway:3")
    time.sleep(5)
    gone = lacking(cluster, acked)[0]
    return verdict(
        not gone,
        f"the removal {'went through' if is_removed else 'waits'}; without the other site, "
        f"{gone} of {total(acked)} acked readings are gone",
    )
