"""An export starts while its one aggregator restarts, which takes 3 s.

It must wait for that, as it does for a failover in the middle of its work. In the control the restart is over before it
starts.
"""

import os
import subprocess
import threading
import time
from signal import SIGTERM

from harness.api import now_ms

from ..case import Stage, Wrong, case, verdict


@case
def export_does_not_wait_for_restart(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([20])
    start = now_ms(cluster)
    time.sleep(5)
    cluster.end_nodes(SIGTERM, "aggregator:0")
    threading.Timer(3, cluster.start_nodes, ["aggregator:0"]).start()
    time.sleep(8 * stage.control)
    words = [
        "export",
        "readings",
        "--api",
        cluster.api,
        "--from",
        start,
        "--to",
        start + 2000,
        "--out",
        stage.folder / "r.csv",
    ]
    began, token = time.monotonic(), {"NORDLICHT_TOKEN": cluster.token}
    done = subprocess.run([stage.binary, *map(str, words)], env=os.environ | token, capture_output=True, text=True)
    return verdict(
        done.returncode == 0,
        f"the export exits {done.returncode} after {time.monotonic() - began:.1f} s. {done.stderr}",
    )
