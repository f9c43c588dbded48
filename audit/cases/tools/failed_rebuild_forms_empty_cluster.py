"""A rebuild that has failed gives no leave to form a cluster."""

import shutil
import subprocess
import time

from harness.object_store import ObjectStore

from ..case import NoVerdict, Stage, Wrong, case
from ..last_copies import power_cut
from .archived import start_archiving, wait_until_archived


@case
def failed_rebuild_forms_empty_cluster(stage: Stage) -> Wrong | None:
    """`rebuild` fails on a full disk. Space is freed, and the nodes start. They must form no cluster."""
    store, devices = ObjectStore(), range(4)
    cluster, fleet = start_archiving(stage, store, devices[:3])
    cluster.enrol_rows(["3,,,revoke"])
    power_cut(cluster, fleet, 0)
    wait_until_archived(cluster, store)
    cluster.stop()
    fleet.switch_off(devices)
    for name in cluster.nodes:
        cluster.wipe(name, unasked=True)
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
