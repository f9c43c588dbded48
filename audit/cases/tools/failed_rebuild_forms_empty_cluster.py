"""A rebuild that has failed gives no leave to form a cluster."""

import os
import shutil
import subprocess
import time

from harness import Deployment, Fleet, wait_for
from harness.object_store import ObjectStore

from ..case import NoVerdict, Stage, Wrong, case
from ..last_copies import power_cut


@case
def failed_rebuild_forms_empty_cluster(stage: Stage) -> Wrong | None:
    """`rebuild` fails on a full disk. Space is freed, and the nodes start. They must form no cluster."""
    store, devices = ObjectStore(), range(4)
    os.environ |= {"NORDLICHT_ARCHIVE_KEY_ID": "grid", "NORDLICHT_ARCHIVE_SECRET": "made-up"}
    table = f'[archive]\nurl = "{store.url}"\nafter_s = 0\n'
    cluster = Deployment.init(stage.binary, stage.folder, [2, 2], drill=True, tables=table)
    cluster.set_wall_clocks(-30)
    cluster.start()
    fleet = Fleet(cluster)
    fleet.switch_on(devices[:3])
    fleet.collect(10)
    cluster.enrol_rows(["3,,,revoke"])
    power_cut(cluster, fleet, 0)
    wait_for("the archive", lambda: store.named("readings-") and not any(cluster.dir.glob("nodes/*/data/*.sealed")))
    cluster.stop()
    fleet.switch_off(devices)
    for name in cluster.nodes:
        cluster.wipe(name)
    (data := cluster.home("coordinator:0") / "data").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m", "tmpfs", data], check=True)
    (data / "filler").write_bytes(bytes(shutil.disk_usage(data).free))
    if not stage.control:
        command = [str(stage.binary), "rebuild", "--dir", str(cluster.dir)]
        if subprocess.run(command, capture_output=True, check=False).returncode == 0:
            raise NoVerdict("the rebuild didn't fail")
    (data / "filler").unlink()
    cluster.start()
    fleet.switch_on(devices)
    time.sleep(20)
    if commanded := sum(order is not None for order in fleet.orders()):
        return Wrong(f"an empty cluster has formed, and commands {commanded} devices, of which 3 are enrolled")
    return None
