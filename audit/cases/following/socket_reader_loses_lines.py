"""A follower's standard output is a socket, as some parents give their children. The reader dies with lines unread.

The follower says that nothing is lost, so the same command must deliver them. In the control it is a pipe.
"""

import os
import socket
import subprocess
import time

from harness import Deployment, within
from harness.follower import acked_until, compare

from ..case import Stage, Wrong, case, need, verdict
from .common import spawn, start


@case
def socket_reader_loses_lines(stage: Stage) -> Wrong | None:
    cluster = Deployment.init(stage.binary, stage.folder, [4])
    fleet = start(cluster, range(4))
    line = (
        stage.binary,
        "export",
        "--follow",
        "--from",
        0,
        "--out",
        "-",
        "--cursor",
        stage.folder / "cursor",
        "--dir",
        cluster.dir,
    )
    reader, writer = os.pipe() if stage.control else (end.detach() for end in socket.socketpair())
    first = spawn(*line, stdout=writer, stderr=subprocess.PIPE)
    os.close(writer)
    time.sleep(8)
    os.close(reader)
    said = first.communicate(timeout=60)[1].splitlines()[-1]
    need(first.returncode == 2, said)

    end, lines = acked_until(cluster, fleet), stage.folder / "lines.json"
    spawn(*line, stdout=lines.open("w"))
    table = f"read_ndjson('{lines}')"
    within(60, lambda: compare(table, fleet.saved, end) == (0, 0))
    missing, acked = (
        compare(table, fleet.saved, end)[0],
        sum(it < end for times in fleet.saved.values() for it in times),
    )
    return verdict(
        not missing, f"no reader ever got {missing} of {acked} acked readings; the follower had said: {said}"
    )
