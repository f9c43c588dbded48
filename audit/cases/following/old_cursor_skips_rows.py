"""A backup of `.cursor` is put back over the present one, as `tar x` or `rsync` do it, to have later rows again.

The follower says which files to take away for that. It must then deliver their rows, name them as a gap, or refuse.
The control removes the present `.cursor` first.
"""

import shutil
import subprocess
from signal import SIGTERM

from harness import Deployment, wait_for, within
from harness.follower import Follower, acked_until, compare, union
from harness.procedures import power_cut

from ..case import Stage, Wrong, case, need, verdict
from .common import minutes_to, start


@case
def old_cursor_skips_rows(stage: Stage) -> Wrong | None:
    cluster, first = Deployment.init(stage.binary, stage.folder, [4, 4], drill=True), minutes_to(12)
    cluster.set_wall_clocks(first)
    fleet = start(cluster, range(8))
    follower = Follower(cluster, "readings", "--from", 0)
    follower.wait_for_rows()
    follower.end(SIGTERM)
    subprocess.run(["tar", "cf", stage.folder / "backup.tar", "-C", follower.out, ".cursor"], check=True)
    backed_up = set(follower.out.glob("*/*.parquet"))

    follower.start()
    fleet.collect(75)
    end = acked_until(cluster, fleet)
    power_cut(cluster, fleet, first + 30)
    wait_for("the follower to close that time", lambda: follower.whole_until() >= end)
    need(compare(union([follower]), fleet.saved, end) == (0, 0), "the first delivery is not whole")
    fleet.collect(15)
    follower.end(SIGTERM)

    if stage.control:
        shutil.rmtree(follower.out / ".cursor")
    subprocess.run(["tar", "xf", stage.folder / "backup.tar", "-C", follower.out], check=True)
    follower.start()
    advice = follower.failure()
    if "to have their rows again" not in advice:
        return verdict(True, f"it refuses: {advice}")
    for file in set(follower.out.glob("*/*.parquet")) - backed_up:
        file.unlink()
    follower.start()
    wait_for("its end, or whole_until", lambda: follower.process.poll() is not None or follower.whole_until() >= end)
    if follower.process.poll() is not None:
        return verdict(True, f"it refuses: {follower.failure()}")
    within(30, lambda: compare(union([follower]), fleet.saved, end) == (0, 0))
    missing, extra = compare(union([follower]), fleet.saved, end)
    acked = sum(time < end for times in fleet.saved.values() for time in times)
    evidence = (
        f"{missing} of {acked} acked readings before whole_until have no row, and {extra} rows are too many; "
        f"gaps {follower.gaps()}; its last words: {follower.log.read_text().splitlines()[-1]}"
    )
    return verdict(not extra and (not missing or bool(follower.gaps())), evidence)
