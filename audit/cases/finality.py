"""A final window never changes."""

import shutil
import time
from signal import SIGSTOP, SIGTERM

from harness import wait_for

from .case import Stage, Wrong, case


def supplemented_final_windows(stage: Stage, unmounted: bool) -> Wrong | None:
    """A power cut of 12 minutes leaves a commit on the owner's disk alone. That disk returns once windows are final."""
    cluster, fleet = stage.started([8], drill=True)
    feeder = cluster.get("/v1/placement")["feeders"][0]
    owner, copy = (f"gateway:{feeder[part]}" for part in ("owner", "copy"))
    start = fleet.collect(15)[0][-1] // 1000 * 1000 - 2000
    span = f"from={start}&to={start + 5000}"
    cluster.running[copy].send_signal(SIGSTOP)
    time.sleep(0.48)
    cluster.stop()
    fleet.switch_off(range(8))
    cluster.set_wall_clocks(-48)
    data, disk = cluster.home(owner) / "data", cluster.home(owner) / "disk"
    if unmounted:
        data.rename(disk)
    cluster.start_nodes(*(name for name in cluster.nodes if unmounted or name != owner))
    fleet.switch_on(range(8))
    fleet.collect(50)
    if not unmounted:
        cluster.order("node", "remove", owner, "--force")

    def final_count() -> int:
        windows = cluster.get(f"/v1/feeders/windows?step=200ms&{span}")["windows"]
        return sum(it["revision"] for it in windows) if all(it["final"] and not it["stale"] for it in windows) else 0

    def paged_count() -> int:
        pages = [cluster.get(f"/v1/devices/{device}/readings?{span}") for device in range(8)]
        return 0 if any(it["stale"] for it in pages) else sum(len(it["readings"]) for it in pages)

    counted = wait_for("final windows", final_count)
    if unmounted:
        cluster.end_nodes(SIGTERM, owner)
        shutil.rmtree(data)
        disk.rename(data)
    cluster.start_nodes(owner)
    if not unmounted:
        cluster.order("node", "add", owner)
    for _ in range(30):
        time.sleep(1)
        if (paged := wait_for("whole pages", paged_count)) != counted:
            return Wrong(f"final windows counted {counted} readings, and the pages now have {paged}", paged - counted)
        if (again := wait_for("the final windows", final_count)) != counted:
            return Wrong(f"final windows counted {counted} readings, and now count {again}")
    return None


@case
def readded_gateway_supplements_final_windows(stage: Stage) -> Wrong | None:
    """The owner is removed, and then added again."""
    return supplemented_final_windows(stage, unmounted=False)


@case
def remounted_disk_supplements_final_windows(stage: Stage) -> Wrong | None:
    """The owner starts on an empty folder, and then with its disk."""
    return supplemented_final_windows(stage, unmounted=True)
