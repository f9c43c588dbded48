"""A full disk, a reader that goes away, other options and another cluster each end a follower with a clear error.

The same command then goes on, and no reading is lost or in two files.
"""

import contextlib
import subprocess
from signal import SIGTERM

from harness import Deployment, within
from harness.follower import Follower, acked_until, compare, union

from ..case import Stage, Wrong, case, verdict


@case
def follower_is_refused(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([4, 4])
    (stage.folder / "files").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m", "files", stage.folder / "files"], check=True)
    files, piped = Follower(cluster, "files", "--from", 0), Follower(cluster, "piped", "--from", 0, to_pipe=True)
    for follower in files, piped:
        follower.wait_for_rows()
    said = {"another process": Follower(cluster, "files").failure()}

    with (filler := files.out / "filler").open("wb", buffering=0) as file, contextlib.suppress(OSError):
        while True:
            file.write(bytes(4096))
    said["No space left"] = files.failure()
    filler.unlink()
    said["not readings --feeder 1"] = Follower(cluster, "files", "--feeder", 1).failure()
    files.start()

    # This reader never reads, so what is in the pipe goes with it.
    piped.end(SIGTERM)
    with piped.log.open("a") as log:
        piped.process = subprocess.Popen(piped.command, stdout=subprocess.PIPE, stderr=log)
    fleet.collect(15)
    assert piped.process.stdout
    piped.process.stdout.close()
    said["cannot write to the pipe"] = piped.failure()
    piped.start()

    end = acked_until(cluster, fleet)
    tables = [union([files]), f"(select distinct * from {union([piped])})"]
    is_whole = within(90, lambda: all(compare(table, fleet.saved, end) == (0, 0) for table in tables))

    files.end()
    piped.end()
    cluster.stop()
    (folder := stage.folder / "other").mkdir()
    (other := Deployment.init(stage.binary, folder, [4, 4])).start()
    other.wait_until_healthy()
    other.folder = stage.folder
    said["is of another cluster"] = Follower(other, "files").failure()
    unclear = [text for words, text in said.items() if words not in text]
    return verdict(is_whole and not unclear, f"the rows are {'' if is_whole else 'not '}whole; unclear: {unclear}")
