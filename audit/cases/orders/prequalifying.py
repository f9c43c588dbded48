"""A run of `prequalify`, for the cases that cut it short."""

import signal
import subprocess

from harness import Deployment, Fleet, wait_for
from harness.tools import begin

from ..case import Stage
from ..market import region, trading


def amid_a_test(stage: Stage) -> tuple[Deployment, Fleet, subprocess.Popen[str]]:
    cluster, fleet = trading(stage, [20])
    wait_for("the reserve", lambda: (region(cluster)["reserve_down_w"] or 0) > 55_000)
    # A shell's background jobs ignore Ctrl-C, and their children would inherit that.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    process = begin(cluster, "prequalify", 0, "--product", "fcr_d_down", "--mw", 0.04, "--out", stage.folder / "logs")
    wait_for("the test", lambda: region(cluster)["dispatch"], 30)
    return cluster, fleet, process
