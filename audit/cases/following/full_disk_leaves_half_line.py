"""A follower's lines are appended to a file, whose disk runs full. After room is made, the same command goes on.

Each line of the file must be a row. In the control the follower is stopped before the disk is full.
"""

import json
import subprocess
import time

from harness import Deployment, wait_for

from ..case import Stage, Wrong, case, need, verdict
from .common import spawn, start


def is_row(line: str) -> bool:
    try:
        return bool(json.loads(line))
    except ValueError:
        return False


@case
def full_disk_leaves_half_line(stage: Stage) -> Wrong | None:
    cluster = Deployment.init(stage.binary, stage.folder, [4])
    start(cluster, range(4))
    (disk := stage.folder / "disk").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={'8m' if stage.control else '32k'}", "disk", disk], check=True)
    line = stage.binary, "export", "--follow", "--out", "-", "--cursor", stage.folder / "cursor", "--dir", cluster.dir
    first = spawn(*line, stdout=(disk / "lines.json").open("a"), stderr=subprocess.PIPE)
    if stage.control:
        time.sleep(6)
        first.terminate()
    said = first.communicate(timeout=90)[1].splitlines()[-1]
    need(stage.control or first.returncode == 2, said)
    subprocess.run(["mount", "-o", "remount,size=8m", disk], check=True)
    second = spawn(*line, stdout=(disk / "lines.json").open("a"))
    full = (disk / "lines.json").stat().st_size
    wait_for("more lines", lambda: (disk / "lines.json").stat().st_size > full + 10_000)
    second.terminate()
    second.wait()
    lines = (disk / "lines.json").read_text().splitlines()
    broken = sum(not is_row(it) for it in lines)
    return verdict(not broken, f"{broken} of {len(lines)} lines are no JSON; the follower had said: {said}")
