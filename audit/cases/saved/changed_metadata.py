"""A coordinator's log must not pass for a copy because of its metadata."""

import subprocess
import time
from signal import SIGKILL

from harness import within

from ..case import Stage, Wrong, case, need, verdict

AGEING_S = 3
"""Longer than a file may change after the coordinator's last write without being doubted."""


@case
def chown_at_start_ends_control(stage: Stage) -> Wrong | None:
    """With one coordinator down, another restarts with a changed owner, mode and links. The control changes none."""
    cluster, fleet = stage.started([4])
    cluster.end_nodes(SIGKILL, "coordinator:2")
    fleet.collect(15)
    cluster.end_nodes(SIGKILL, "coordinator:0")
    time.sleep(AGEING_S)
    need(within(10, lambda: not fleet.commanded()), "control outlived the coordinators")
    if not stage.control:
        changes = 'chown -R "$(id -u):$(id -g)" data && chmod -R g+rw data && cp -al data links'
        subprocess.run(changes, shell=True, check=True, cwd=cluster.home("coordinator:0"))
    cluster.start_nodes("coordinator:0")
    return verdict(within(40, lambda: fleet.commanded() == 4), "control has not returned within 40 s")
