"""After a backup, a large file is enrolled, and a small one right after it, so that both hold from the same window.

After the restore, all files are sent again in the same order, as backup.md says. None may be refused. The control waits
a second between the two.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import Deployment
from harness.api import call
from harness.procedures import back_up, restore
from harness.tools import attempt

from ..case import Stage, Wrong, case, need, verdict

LARGE, TRIES = 200_000, 10


@case
def restore_refuses_repeated_enrolments(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([3, 3])
    log, files, share_a_window = back_up(cluster), [], False
    for turn in range(1, 1 + (1 if stage.control else TRIES)):
        large, small = (stage.folder / f"{size}-{turn}.csv" for size in ("large", "small"))
        rows = (f"{turn * LARGE + n},{n % 100},0\n" for n in range(LARGE))
        large.write_text("device,feeder,region\n" + "".join(rows))
        small.write_text(f"device,feeder\n{100 + turn},0\n")
        files += [large, small]
        if share_a_window := send_both(cluster, large, small, pause=stage.control):
            break
    need(share_a_window or stage.control, "no two enrolments hold from the same window")
    fleet.collect(25)
    restore(cluster, log)
    fleet.collect(25)
    for file in files:
        code, said = attempt(cluster, "enrol", file, seconds=120)
        if code:
            need("a restore has undone" in said, said)
            return verdict(False, f"sent in the same order, {file.name} gets: {said.partition('.csv: ')[2]}")
    return None


def send_both(cluster: Deployment, large: Path, small: Path, pause: float) -> bool:
    """Whether both hold from one window. A reply waits for the gateways' disks, so the second file goes before it."""

    def send(file: Path, api: str) -> int:
        reply = call(cluster, "/v1/enrolment?force=true", file.read_bytes(), {"Content-Type": "text/csv"}, api)[1]
        return int(reply["from"])

    def logged() -> int:
        return len(cluster.get("/v1/audit")["entries"])

    before, (one, other) = logged(), cluster.apis.values()
    with ThreadPoolExecutor() as threads:
        first = threads.submit(send, large, one)
        while logged() == before and not first.done():
            time.sleep(0.02)
        time.sleep(pause)
        return send(small, other) == first.result()
