"""The cluster file says `limit_w_per_device = 4`, meant as kW.

`default-limit` refuses that figure without --force. `init` must refuse it too, or else 20 homes that draw 1 kW each
must be left alone.
"""

import subprocess
import time

from harness import Deployment
from harness.tools import attempt

from ..case import Stage, Wrong, case, need, verdict
from ..steering import batteries


@case
def cluster_file_limit_in_kw(stage: Stage) -> Wrong | None:
    try:
        cluster = Deployment.init(
            stage.binary, stage.folder, [20], tables=f"limit_w_per_device = {4000 if stage.control else 4}\n"
        )
    except subprocess.CalledProcessError as error:
        need(not stage.control and "limit" in error.stderr, error.stderr)
        return verdict(True, f"`init` refuses it: {error.stderr}")
    checked = subprocess.run([stage.binary, "config", "check", stage.folder / "cluster.toml"]).returncode
    fleet = stage.start(cluster, 20, batteries(20, 1_000))
    time.sleep(6)
    load_w = fleet.load_w()
    code, _ = attempt(cluster, "default-limit", "--w-per-device", 4)
    return verdict(
        load_w > 19_000,
        f"`init` exited 0 and `config check` {checked}; homes that want 20,000 W are held to {load_w:.0f} W; "
        f"`default-limit --w-per-device 4` exits {code}",
    )
