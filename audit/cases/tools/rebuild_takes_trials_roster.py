"""A rebuild gives no cluster's readings to the devices of another."""

import os
import subprocess
import time

from harness import Deployment, Fleet, wait_for
from harness.object_store import ObjectStore

from ..case import Stage, Wrong, case
from ..last_copies import power_cut

TRIED, REAL = 100, 200


@case
def rebuild_takes_trials_roster(stage: Stage) -> Wrong | None:
    """After a trial, the cluster is formed again on empty disks. A later rebuild must not mix the two."""
    store = ObjectStore()
    os.environ |= {"NORDLICHT_ARCHIVE_KEY_ID": "grid", "NORDLICHT_ARCHIVE_SECRET": "made-up"}
    table = f'[archive]\nurl = "{store.url}"\nafter_s = 0\n'
    cluster = Deployment.init(stage.binary, stage.folder, [2], drill=True, tables=table)
    fleet = Fleet(cluster)

    def serve_and_lose_all_disks(device: int, minute: int) -> list[int]:
        for name in cluster.named("coordinator"):
            (cluster.home(name) / "data").mkdir(exist_ok=True)
            (cluster.home(name) / "data/form-cluster").touch()
        cluster.set_wall_clocks(minute)
        cluster.start()
        cluster.enrol_rows([f"{device},0,0,"])
        fleet.switch_on([0, 1, device])
        times = fleet.collect(15)[device]
        power_cut(cluster, fleet, minute + 25)
        if device == TRIED:
            wait_for("the trial's archive", lambda: store.named("readings-") and store.named("list-"))
        time.sleep(3 if device == TRIED else 15)
        cluster.stop()
        fleet.switch_off([0, 1, device])
        for name in cluster.nodes:
            cluster.wipe(name, unasked=True)
        return times

    serve_and_lose_all_disks(TRIED, -80)
    if stage.control:
        store.objects.clear()
    times = serve_and_lose_all_disks(REAL, -30)
    try:
        said = cluster.cli("rebuild").splitlines()[0]
    except subprocess.CalledProcessError:
        if stage.control:
            raise
        foundings = {int(name.split("manifest--")[1].split("-")[0]) for name in store.named("manifest--")}
        said = cluster.cli("rebuild", "--founded", str(max(foundings) // 1000)).splitlines()[0]
    cluster.set_wall_clocks(0)
    cluster.start()
    fleet.switch_on([0, 1])
    fleet.collect(10)
    cluster.order("resume")
    fleet.collect(15)

    def readings(device: int) -> int:
        try:
            return len(cluster.get(f"/v1/devices/{device}/readings?from={min(times)}&to={max(times) + 1}")["readings"])
        except OSError:
            return 0

    real, tried = readings(REAL), readings(TRIED)
    if tried or real < len(times):
        return Wrong(
            f"of {len(times)} acked readings, their device has {real} and the trial's {tried}. It said: {said}"
        )
    return None
