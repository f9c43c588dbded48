"""A restore is rehearsed with a key that may write. A later rebuild must still give the real devices and settings.

The real cluster disarms its region after the backup, and then stands. The rehearsal runs on a copy of its folder, with
other addresses and empty disks, and revokes two devices. In the control there is no rehearsal.
"""

import shutil
import time

from harness import Deployment, Fleet, wait_for
from harness.object_store import ObjectStore
from harness.procedures import back_up, edit, power_cut, start_restored
from harness.tools import attempt

from ..case import Stage, Wrong, case, verdict
from .archived import start_archiving, wait_until_archived


def rehearse(real: Deployment, backup: bytes) -> None:
    copy = Deployment(real.binary, real.folder / "rehearsal", "cluster")
    shutil.copytree(real.dir, copy.dir, ignore=shutil.ignore_patterns("data"))
    shutil.copy(real.folder / "cluster.toml", copy.folder)
    edit(copy, lambda text: text.replace('"127.0.', '"127.1.').replace('"127.1.0.1:', '"127.0.0.1:'))
    copy.use_all_disks()
    start_restored(copy, backup)
    trial = Fleet(copy)
    trial.switch_on(range(2))
    trial.collect(10)
    copy.order("resume")
    for device in (3, 2):
        copy.enrol_rows([f"{device},,,revoke"])
        time.sleep(5)
    copy.stop()
    trial.switch_off(range(2))


@case
def rehearsal_replaces_real_manifests(stage: Stage) -> Wrong | None:
    store = ObjectStore()
    real, fleet = start_archiving(stage, store, range(4))
    power_cut(real, fleet, -8)
    wait_until_archived(real, store)
    backup = back_up(real)
    real.order("disarm", "0")
    wait_for("the manifest", lambda: b'"armed":false' in store.objects.get(max(store.named("manifest-")), b""))
    real.stop()
    fleet.switch_off(range(4))
    # The last two manifests and rosters, each in two copies.
    records = {name for kind in ("manifest-", "roster-") for name in sorted(store.named(kind))[-4:]}
    if not stage.control:
        rehearse(real, backup)
    deleted = records - set(store.objects)

    for name in real.nodes:
        real.wipe(name, unasked=True)
    said = attempt(real, "rebuild").said
    real.start()
    fleet.switch_on(range(2))
    fleet.collect(10)
    real.order("resume")
    region = wait_for("the status", lambda: real.status()["regions"][0])
    evidence = f"{len(deleted)} real records are deleted; {region['enrolled']} of 4 devices, armed: {region['armed']}"
    return verdict(region["enrolled"] == 4 and not region["armed"] and not deleted, f"{evidence}; {said}")
